# A fenced cluster finished the restore of a table

**How it showed.** It committed the table after `promote` had said that it took no more writes. An independent test of the operator's commands found it.

**Cause.** Only the start of a restore looked at the fence.

**Fix.** Each step does. From version 5 the log also refuses the step that was under way. A rollback goes on, since it may have dropped the tables already, and no final record is written during one.

**Test.** The reproduction. **Cost.** None.
