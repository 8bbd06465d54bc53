# `import` wrote unchecked lines of a file that changed

**Found by.** The independent test of the command line.

**Symptom.** A half-written last line was stored, and a truncation gave exit code 2 after 40,000 writes.

**Cause.** Each pass opened the path again, and read to its current end.

**Fix.** `StableFile` opens the file once, fixes its length, and compares each chunk's checksum with the first pass before it yields the chunk. A private copy was rejected, because it needs as much temporary space as the file.

**Test.** `ChangedInputTest`.

**Cost.** One CRC32C of the file for each pass.
