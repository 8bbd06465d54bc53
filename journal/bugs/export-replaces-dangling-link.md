# An export replaced a symbolic link whose target did not exist

**Found by.** The independent check of the export fixes, by reading.

**Symptom.** The rows were stored in place of the link, and not on the volume that it named.

**Cause.** `ExportFile` resolved only links to existing files.

**Fix.** It follows the link, and creates the target.

**Test.** `ExportFileTest.createsTheMissingTargetOfASymbolicLink`.

**Cost.** None.
