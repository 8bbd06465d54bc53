# Commands on tables waited for silent endpoints

**Found by.** The check of [the fix for admin commands](admin-waits-for-silent-endpoints.md).

**Symptom.** With 133 of 136 endpoints silent, `count` and `table list` had not ended after 45 s.

**Cause.** A new client tried two random endpoints at a time. The command also sent its first call to a random one, and waited 20 s for that connection's keepalive.

**Fix.** If a client without routes has over three endpoints, it asks all at once after a slow failure. A command with several endpoints waits up to 5 s for routes before its first call, which then goes to the server that sent them.

**Test.** `SilentEndpointsTest` covers the client. The command's wait was checked on real processes: with the client's part alone, eight of ten commands behind 20 or 133 silent endpoints took 21 to 24 s. With both, eight of eight took 2.7 to 4.8 s. A first version of the wait still took 24 s in six of ten runs, because the routes became visible before their sender became the source.

**Cost.** Reasoned: one connection to each endpoint after such a failure. With several endpoints, a command reports refused credentials or a missing coordinator up to 5 s later.

**Open.** A program's own table admin call before its client has routes can still go to a silent endpoint. Endpoints that refuse connections are still drawn at random, about ten a second: with 130 of 131 stopped, `count` took 2.4 to 26.6 s. Asking all after a few quick failures would fix that, and has not been tried: at a restart, every client would then connect to every server. `newClientFindsARunningServerAmongManyThatRefuse` is expected to fail. With two of three endpoints silent, the client does not ask all at once, and 2 of 58 commands took 22 s.
