# A restored table lost its version limits

**Found by.** A trial as a telemetry team.

**Symptom.** A table with `--max-versions 1` was restored and written again. Overwritten values stayed readable, so a query for silent devices reported 20,000 instead of 100.

**Cause.** A restore ended every GC rule, so that a max-age would not hide the backup's cells. A version limit cannot hide one, because it had applied before the backup.

**Fix.** A rule without a max-age stays unchanged, and so does the history of earlier rules. Any other rule ends as before, and is replaced by the version limit that it has for unexpired cells. That is its highest limit, so no cell of the backup exceeds it. For a union this is its versions; an intersection of versions and max-age has none. Deleting the max-age from the rule's tree would be wrong there: the remaining limit would hide the backup's recent versions.

`backup restore --keep-max-age` changes no rule. It has its own call, so an older coordinator refuses it instead of ignoring a field. A restore followed by a rule change was rejected, since it can fail in between.

**Test.** `RestoredGcRuleTest`, and `BackupIT.restoresTheVersionLimitAndOnRequestTheMaxAge`.

**Cost.** None. Tables that were restored earlier need `family update`.
