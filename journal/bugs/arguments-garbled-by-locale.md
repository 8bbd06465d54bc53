# Under a locale that is not installed, `set` merged different keys

**Found by.** The independent test of the command line.

**Symptom.** Each byte above 127 became U+FFFD.

**Cause.** The launcher checked the locale's name, and not its character set.

**Fix.** It checks `locale charmap`, and every argument with U+FFFD is refused.

**Test.** `MainTest.refusesAnArgumentThatWouldBeMisread`.

**Cost.** None.
