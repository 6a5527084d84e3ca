# A file log that was emptied loads files twice once it is restored

- **Found by** an independent test of the fixes. It is open.
- **How it shows.** A FILE_LOG that is restored alone loads files twice if it and its table were once restored to the same moment, and it was then truncated or made again.
- **Cause.** A restored table records which copy of which log has loaded it, and an emptied log counts as another log.
- **Left to try.** Record every log that loads the table. That was the first form of the fix, and refused a table's second log for no reason.
- **Test.** The reproduction of this name.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
