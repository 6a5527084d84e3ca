# A file log that was restored alone loaded later files twice

- **Found by** a reading of the code.
- **How it showed.** After `restore --table` of only the log, a load of files that came after that moment doubled their rows.
- **Cause.** The restores of table and log were compared for each listed file's entry, and those files had none.
- **Fix.** Before a load reads a file that the log lacks, it compares the restores of the two tables themselves. It gives 55000 until the user has vouched for the log, dropped it, or emptied the table.
- **Tests.** The reproduction of this name.
- **Cost.** One more query in each round, only for such a log.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
