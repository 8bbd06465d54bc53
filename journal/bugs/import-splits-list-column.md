# A column of lists or composite keys was taken for the columns of a CSV file

**Found by.** Three independent checks of the delimiter fixes.

**Symptom.** With the header `device,x;y;z`, `import` used `;`, and stored rows under keys such as `d0,1`. With `device|day|sequence,temperature` it used `|`.

**Cause.** Among readings of one header line, more fields decided for any delimiter except the comma.

**Fix.** More fields decide only for a tab, or against punctuation in an inner name, as in `id;temperature, C;humidity`. Otherwise the error names `--delimiter`. A first fix let them decide for the delimiter that comes first, which missed composite keys.

**Test.** Four cases of `CsvLayoutTest.refusesAFileWithTwoReadings`.

**Cost.** A file with semicolons needs the option if its header and each sampled row have the same number of commas, unless those of the header are such punctuation.
