# A read with a family filter returned half of an atomic write

**Found by.** The review of related defects.

**Symptom.** A read that waited for a thread while a family was created omitted the cell in that family, and returned the other cell of the same write.

**Cause.** The compiled filter, which lists families, outlived its schema.

**Fix.** `PageReader` compares the version after each read point is taken, and refuses the page if it differs. Compiling again before each attempt would have left the window between the compilation and the read point.

**Test.** `SchemaChangeReadTest`.

**Cost.** Reasoned: a page that spans a change is read twice.
