# Commands exited with 0 although they failed or changed nothing

**Found by.** The independent test of the command line.

**Symptom.** Output to a full disk was lost, and `delete T -hx3` printed the help.

**Cause.** `System.out` hides errors, and `-hx3` was read as joined short options.

**Fix.** `Main` checks standard output after every command, and short options are not joined. A missing family or log gives 4. A write of unknown outcome still gives 1.

**Test.** `MainTest.failsIfStandardOutputCannotBeWritten` and `refusesAnArgumentThatWouldBeMisread`.

**Cost.** None.
