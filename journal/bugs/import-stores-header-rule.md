# `import` stored the rule below a header as a row

**Found by.** A tester of the operator's tools.

**Symptom.** In the layout of `sqlcmd -s, -W`, the line `--,----,-` became the row `--`, and the command exited with 0.

**Cause.** Dashes count as missing values, so the line was no text above numbers. Only a line of dashes without a row key was skipped.

**Fix.** A line whose fields are all dashes, `=` or `_` is skipped directly below the header, if each field is as wide as its column's name and one has three characters. In the header's position, with narrower fields, or after a row, it is an error that names the deciding option. Exports are exempt.

**Test.** `CsvLayoutTest.importsALineOfDashesOnlyWithAnOption`, and five cases of its other tests.

**Cost.** A real row of only dashes needs `--data-line` or `--footer-lines 0`.

A check of this fix found that a rule below a line of dash units was still stored. The check now repeats below the units; `findsHeaderAndFirstRow` has that case. It also found that `--footer-lines N` stores rules above the footer. That option states which lines are rows, so the manual now says so.
