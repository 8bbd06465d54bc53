# `export` erased a file that it should append to, and widened a file's mode

**Found by.** The independent test of the command line.

**Symptom.** `/dev/stdout >> archive` lost the archive, and mode 600 became 644.

**Cause.** The descriptor's path was resolved and replaced, by a file with the default mode.

**Fix.** A path that leads to a descriptor is appended to. A replacement starts private, and gets the group, mode and owner of the old file.

**Test.** `ExportFileTest.appendsToAFileDescriptor` and `keepsTheModeOfAReplacedFile`.

**Cost.** None.
