# Loads that failed under a savepoint kept their files

**How it showed.** Six tries of one load in a transaction filled the disks, and history was given up for them. An independent test found it.

**Cause.** Only a plan that failed was abandoned. Keys are checked after the plan, and a rollback to a savepoint told the segments nothing.

**Fix.** A rollback to a savepoint abandons every statement that it forgets. A failure also abandons every number taken since the savepoint, which covers a COPY's earlier rounds.

**Test.** `crates/cli/tests/bugs/disks/loads-that-break-a-key-under-a-savepoint-keep-their-files-and-erase-history.py`. **Cost.** One call to each copy that was written, off the statement's path. After an error under a savepoint, one to every copy.
