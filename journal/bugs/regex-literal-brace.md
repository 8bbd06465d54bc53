# A valid regular expression that repeats a literal brace was refused

**Found by.** The second independent test of clients.

**Symptom.** `{?a}?` got `INVALID_ARGUMENT`, and Google's emulator accepts it.

**Cause.** RE2/J takes a literal `{` for a repetition when an operator follows it.

**Fix.** `RegexTranslator` escapes the brace.

**Test.** `BytePatternTest.repeatsALiteralBrace`.

**Cost.** None.
