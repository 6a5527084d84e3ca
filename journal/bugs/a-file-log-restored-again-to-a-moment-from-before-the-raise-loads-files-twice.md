# A file log that is restored again to a moment from before the raise loads files twice

- **Found by** an independent test of the fix. It is open.
- **How it shows.** At cluster version 4, table and log are restored together and a file is loaded. The log alone is then restored to the same moment, and that file loads twice.
- **Cause.** Version 4 has no field for the record of that load, so the two still seem to share their restore.
- **Left to try.** Store the record as a flagged split, as the moment is. That was not built: it would rewrite a partition's definition in each first load.
- **Test.** The reproduction of this name.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
