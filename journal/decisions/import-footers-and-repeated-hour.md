# Footers and the repeated hour in imports

**Problem.** A test with ordinary files found three refusals: a meter's file that crosses the end of daylight saving time, notes below a table, and a quoting error whose message named a second, wrong line. Commons CSV counts from the line at which it starts to parse.

## The repeated hour

`SeriesOrder` counts the rising, falling and equal steps of a series' local times. A series is resolved if exactly one direction explains all steps but one, and that one lies in the repeated interval. Three groupings are tried, and those with a result must agree: row key and columns, row key, and the whole file.

| Option | Outcome |
|---|---|
| The first occurrence of a text is the earlier time | Rejected: wrong for descending files, and for irregular samples, whose texts never repeat |
| One pass that remembers each key's last time | Rejected: the first ambiguous line is decided only by later ones, and every file would pay memory for each key |
| Two more passes, only in a file with such times | Built |

A late or duplicated sample is also a step back. So a series that ends or starts inside the interval needs a step that fits its sampling rate. One case remains a convention: an hourly file that a stable sort has reversed by local time equals a descending one.

## Footers

A footer must be invalid as a row *and* resemble a note or a total. Either test alone drops data: the first a truncated last row, the second a device named `Total`. A valid last line that resembles a footer was imported before, and is now refused until `--footer-lines` decides.

The detection of the layout ignores the footer, because a note in a column of numbers hid a line of units. The first attempt also ignored labelled numbers. A table with the keys `min` and `max` then had no rows left, and an existing test for an ambiguous layout failed.

## Invalid quotes

The sample for the layout ended at the first invalid quote. If that was in the first row, decimal commas won against the real delimiter, and the error blamed the header. Omitting that record had the same effect. It now counts, split without regard to quotes.
