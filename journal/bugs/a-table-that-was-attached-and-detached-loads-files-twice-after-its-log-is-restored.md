# A table that was attached and detached loaded files twice after its log was restored

- **Found by** an independent test of the fix.
- **How it showed.** Table and log were restored together, a file was loaded, and the log was restored to that moment again. After ATTACH and DETACH, the file loaded twice.
- **Cause.** The table's record of that load stayed behind.
- **Fix.** ATTACH, DETACH and EXCHANGE carry it along.
- **Test.** The reproduction of this name.
- **Cost.** None.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
