# One read with a regular expression of 29 bytes ended each owner in turn

**Found by.** The independent stress test.

**Symptom.** `a{1000}?(?s){1000}?(?s){1000}` exhausted the owner's heap. The forwarding server resent the read to the next owner, which exited too.

**Cause.** The size estimate split the expression into other tokens than RE2/J's parser. It took `?`, `*` and `+` for atoms, so a later repetition multiplied one element instead of the whole preceding repetition. Its class token had the same kind of defect: in `[!-[:a:](a{1000}){1000}]`, RE2/J ends the class at the first `]`, and the estimate at the last.

**Fix.** `RegexTranslator` reads the parser's tokens, class members included, and an operator keeps the size of what it repeats. In 900,000 seeded expressions, a third of them random sequences of syntax, no compiled program had more than three instructions for each counted element, plus four.

**Test.** `BytePatternTest.rejectsEachSpellingOfAnExcessiveRepetition`.

**Cost.** None, by reasoning.
