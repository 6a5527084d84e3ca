# A file log that was restored with its table was refused

- **Found by** an independent test of the fix.
- **How it showed.** After one load, the table's second log gave 55000, and so did the first once its new entry was deleted. An open REPEATABLE READ transaction got 40001 for an INSERT. No release did that.
- **Cause.** The table recorded that it had been loaded since its restore, but not through which log. That record also counted as a change of its definition.
- **Fix.** It records which copy of which log (`LoadAfterRestore`), and only another copy of that log is doubted. A statement that defines nothing disregards the record.
- **Test.** The reproduction of this name.
- **Cost.** Three numbers in the catalog for each log and restore. Logs are matched by their first storage. So one that was truncated or made again after the table's restore, and is then restored to the same moment, passes for having been restored with the table.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
