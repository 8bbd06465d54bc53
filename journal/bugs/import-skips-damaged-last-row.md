# An import skipped a damaged last row, and moved late samples by an hour

**Found by.** A review of the [footer detection](../decisions/import-footers-and-repeated-hour.md), before its release.

**Symptom.** The import succeeded without a last row that was invalid and resembled a footer: `Max,30` under three columns, a row cut inside a key of several words, or a message without its key. Conversely, one row with the key `Max` made a total below it count as a row. In a series with one late or duplicated sample between 02:00 and 03:00, all samples from that one on got the later occurrence, if the series had no second pass of that hour.

**Cause.** The footer patterns ignored what the file's rows look like. The step back was compared with the sampling rate only for a series that starts or ends inside the repeated hour.

**Fix.** The first line of a footer must be implausible as data: `RowProfile` has the labels and word counts of each column. A label that is also a name needs an empty line before it, or a second statistic. Every step back is compared with the sampling rate, in which one outage counts as at most an hour. A geometric mean was tried first, and still accepted a short series with one outage.

**Limit.** An invalid last row of the only device named `Total` equals a footer. The summary shows it as `footer_line`.

**Test.** `CsvFooterTest.refusesDamagedLastRowThatResemblesFooter`, `RepeatedTimeTest.refusesOrderWithSeveralReadings`.
