# A restore forgot how long history is kept

**How it showed.** A cluster that kept 30 days kept 7 once it was restored. An independent test of backup and restore found it.

**Cause.** The setting is not in the catalog, and was not archived.

**Fix.** From version 5 each record has it.

**Test.** The reproduction. **Cost.** None.
