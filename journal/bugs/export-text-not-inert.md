# Stored text reached the terminal as control sequences

**Found by.** The independent test of the command line.

**Symptom.** A CSV export printed ESC, JSON printed U+009B, and `-E3` had no apostrophe.

**Cause.** Only `read` escaped text, and the number pattern allowed an exponent without digits.

**Fix.** JSON escapes U+007F to U+009F, CSV on a terminal is escaped like `read`, and an exponent needs a digit.

**Test.** `ExportRoundTripTest.exportsNoCellReferenceAndNoControlCharacter`.

**Cost.** None.
