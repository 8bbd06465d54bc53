# Import and export

## Two passes

Bad input must not be half applied, and a table has no transactions. The import therefore parses the
whole file before it writes, and copies standard input to a temporary file to do so. A million rows
of two cells took 13.6 s, and their export 6.2 s (one run on a shared, loaded machine).

Entries in flight have no order, but the last line for a key has to win. One batch is in flight while
the next is parsed, and lines with the same key in one batch become one entry.

## Finding the header

Choosing the line whose field count is the most common would skip titles that contain commas. It was
rejected: when data lines have more fields than the header, it silently turns a data line into the
header. Only lines with fewer than two values are skipped, and anything else is an error that names
`--skip-lines`.

## Variants of a sample file

72 variants of a CSV file and 43 of a JSON Lines file (delimiters, encodings, line ends, titles,
spellings) were imported and exported again.

| Variant | Result | Change |
|---|---|---|
| A space after each delimiter | Values silently gained a space | Spaces are ignored if the header has one after every delimiter |
| Spaces around a row key | Another row was written silently | An error, until `--spaces` decides |
| A hosts file with the line `host,rack` (found by reading) | It became a host | The line is skipped |
| Reordered columns | Another column became the row key | The summary now names the key column |
| Other spellings of numbers and dates; a totals row | Stored as typed | None: cells are bytes, and a guess would change them |
| Two header rows, a units row, a JSON array, `NaN`, comments in JSON | Rejected | None |

## Formulas

An exported field that starts with `=`, `+`, `-` or `@`, and is not a number, gets an apostrophe. To
keep the round trip exact, so does a field that is apostrophes followed by such a start, and the import
removes one.

## Small and large files

CPU seconds of the command (user and system), one figure for each run. The 32-core machine was loaded,
so even these vary by a third. The large files have 2 million rows of three cells.

| Command | 100 rows | Large, before | Large, after |
|---|---|---|---|
| `import` of CSV | 4.1 to 5.0 | 30.7 | 26.3 |
| `import` of JSON Lines | 4.0 | 35.8 | 37.4 |
| `export` to CSV | 3.9 to 4.3 | 27.5 and 41.9 | 16.9 and 23.8 |
| `export` to JSON Lines | 3.7 | 23.8 and 32.5 | 20.9 and 22.1 |

The exports were the worst gap: `count` scans the same rows in 4.8. The CSV export built each column's
name and matched two regular expressions for every cell, in both passes. Replacing Gson's object tree
by its streaming writer first gained nothing, because `Writer`'s default methods lock and copy for
each token. A small file's time is the JVM's start.

## Samples that overwrote each other

An import of 466 samples of one device reported 466 rows and stored one: all cells had the import's
start time, and "the last line wins" was even documented. For telemetry that is the usual file.

| Option | Result |
|---|---|
| Give each line its own synthetic timestamp | Rejected: the times are invented, and a max-versions rule still drops the samples |
| Find a time column automatically | Rejected: the zone, the unit and the order of day and month would be guesses |
| Refuse, and name `--timestamp-column`, `--key-column` and `--duplicates` | Chosen |

A hash set of all cells would need about 100 bytes of heap for each. The check instead spills an 8-byte
fingerprint to one of 256 files and sorts one at a time. Only if a fingerprint repeats does another pass
compare those cells, by 128 bits of their coordinates and 64 of their value. The same counter finds
columns with more versions than their family keeps. Those cells and expired ones get a warning, not a
refusal, because last month's export of a 30-day table must still import.

## The header, again

"The first line with two values" silently took a sample as the header below `,celsius`, in a file
without a header, and below a header written as a comment. It took `#station,ridge` as the header. The
detection now uses the types of fields, but only to refuse, or to choose between a comment and the line
after it. Lines below the header are skipped only if their key field is empty or a label such as `TS`,
and one has a known unit. "Text above a column of numbers" alone would also skip `d1,offline`.

## Truncated exports

A header line and a trailer line in JSON Lines were the first idea. Scripts that read `row["cells"]` from
every line would break, so the marks are fields of the first and the last row. A CSV trailer would become
a row in every spreadsheet; CSV only delays each line's terminator, which exposes a failed export and a
cut inside a line, but not `head`.

A seeded round trip of keys, qualifiers and values made of delimiters, quotes, spaces and line breaks
covers CSV exports that the import's own leniency refused or changed: padded keys and qualifiers, a line
break in the header, a row of spaces, and an empty table. A file that re-serializes to exactly its own
text under an export's header is now read literally.

With `--timestamp-column`, 45 of 68 variants of a CSV file and 33 of 47 of a JSON Lines file gave the
same cells. 14 were refused with their cause, among them `02/04/2025` and a spreadsheet's serial dates;
one of those, a line of units with only dashes, is now skipped. The rest differed as their content did,
except that reordered columns still select another default key, which the summary names.

## The rules in detail

### Times

`24:00` is the start of the next day; as in Java, the pattern letter `k` reads it as the start of the same day. `08:00-09:00` or `22:00-06:00` may be an interval, so it is an error unless `--time-zone` has that offset, or a pattern ends in `XXX`. A local time that a clock change skips is an error. A zone name such as `BST` or `CET` needs its region in `--time-zone`, and must be that region's name at that time.

### The repeated hour

At the end of daylight saving time, the order of the lines decides which occurrence a local time means: `02:00 02:30 02:00 02:30` are four successive samples. That needs lines that are chronological, or the reverse, within two days of the change, and that show it as one step back. That step must not imply a gap of over half an hour and twice the mean interval, as a late sample does. It suffices if this holds for each row key, for each row key and set of columns, or for the whole file.

Any other repeated time is an error, such as a single `02:30`, or those of a file that is sorted by local time. Write the offset on those lines, or pass `--repeated-time earlier` or `later`, which applies to every repeated time. Up to a million row keys may have such times, less in proportion if the file has several changes or sets of columns.

### CSV

| Topic | Rule | Option |
|---|---|---|
| Delimiter | The one of `,`, `;`, tab and `\|` with the earliest header that fits the records below it. An error if another is plausible too | `--delimiter` |
| Header | The first line with two values, or with an unnamed key column. Titles and `#` comments above it are skipped, within the first 1,000 lines. A comment is the header if it has the fields of the rows that follow it | `--header-line N`, `--skip-lines N` |
| No header | An error if the first line looks like a row: it has a number, a date, or a value that recurs in its column | `--columns NAME,NAME,...`, which with `--header-line` replaces that line's names |
| Units | Lines such as `TS,m/s` or `,Avg` below the header are skipped, unless they have text in a column named `key`. Other text above a column of numbers is an error if it could be units or the real header | `--data-line N` |
| Footer | Lines after the last row are skipped if they are invalid as rows, and are sentences, comments, rules, or start with a label such as `Total` or `Exported:`. A line with a time in a timestamp column and a value is never skipped. A last line that is valid both ways, such as `Total,42` under two columns, is an error. So is one that may be a damaged row, such as `Max,30` under three columns, unless an empty line separates it. Below row keys that are all times, each line whose key is other text is an error. `--footer-lines 0` imports them | `--footer-lines N` skips exactly the last N lines |
| Joined files | A second header, in any order or letter case, is an error. So is a line that starts with a byte order mark or a null byte | |
| Quotes | A quoted field may span lines, and has each of its quotes twice | `--backslash-escapes` for `\"` |
| Row key | The column `key`, or an unnamed first column, or the first column that names no family | `--key-column` |
| Family | The part of a name before a colon, or the table's only family. With `--family`, a name that starts with no family of the table is a qualifier as a whole. As for `cbt import`, a line of families may precede the header | `--family` |
| Spaces | Part of a field, unless the header has one after every delimiter. A row key that starts or ends with one is an error | `--spaces keep\|strip` |
| Empty fields | They write no cell, and empty lines are skipped | |
