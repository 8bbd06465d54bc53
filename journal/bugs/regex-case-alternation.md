# A regular expression lost the case sensitivity of an alternative's first letter

**Found by.** The independent test of the storage engine.

**Symptom.** Without a fault, `[Ee]rror|E[0-9]+` matched `e42`, and a conditional delete removed that row. `E[0-9]+|[Ee]rror` missed `error`. Google's emulator gives the same answers, so the comparison with it passed.

**Cause.** RE2/J 1.8 parses `[Ee]` and `(?:E|e)` as the literal `E` with a case-folding flag. It then factors equal first elements out of adjacent alternatives, and its `Regexp.equals` ignores that flag.

**Fix.** `RegexTranslator` gives each class and non-capturing group an alternative that matches no byte, so that RE2/J keeps it a class, which it compares correctly. Beside an `i` flag, case-sensitive uppercase letters become classes too. Preventing all factoring, with a group around each alternative, was rejected: a list of a thousand keys would lose its common prefixes.

A comparison with RE2 itself (libre2 20220601, Latin-1), on 900,000 seeded expressions with about 400 values each, found two more defects of RE2/J, which are fixed too: `(?i)\p{Ll}` matched no uppercase letter, and a literal `{` could not be repeated. These differences remain:

- That RE2 does not match `A` with `a|[Aa]`, against its own definition. Froe does.
- RE2/J's Unicode tables are older, which changes the category of four bytes; see `docs/api.md`.
- RE2/J refuses `[[:]`, and two groups with one name.

**Test.** `BytePatternTest`: `keepsTheCaseSensitivityOfEachAlternative`, and `selectsTheSameValuesAsTheEngineOfTheJdk` with 2,000 seeded expressions.

**Cost.** Reasoned: an expression with alternatives and classes takes slightly longer to compile, and each non-capturing group in it has up to two more instructions.
