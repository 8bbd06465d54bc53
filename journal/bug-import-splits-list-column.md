# A column of lists was taken for the columns of a CSV file

**Found by.** The independent check of the delimiter fix, by reading.

**Symptom.** With the header `device,x;y;z`, `import` used `;`, and stored rows under keys such as `d0,1`.

**Cause.** Among readings of one header line, more fields decided for any delimiter except the comma.

**Fix.** More fields decide for `;` and `|` only if that delimiter comes first in the header. Otherwise the error names `--delimiter`.

**Test.** A case of `CsvLayoutTest`.

**Cost.** A file with semicolons needs the option if its first name contains a comma, and its rows have as many commas.
