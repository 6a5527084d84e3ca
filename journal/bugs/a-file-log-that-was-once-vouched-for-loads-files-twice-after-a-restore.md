# A file log that was once vouched for loaded files twice after a restore

- **Found by** a review of the fix of logs that are restored alone.
- **How it showed.** Files were loaded again if the log's `storages` had been set to `''` before the moment, or if its table was once restored to the same moment.
- **Cause.** Old entries passed for a vouching of this restore, and restores were told apart only by their moments.
- **Fix.** The first load after a restore or a clone adds a row without a file, whose `storages` is `unchecked`. Only an UPDATE after that can empty it. And a log's first load into a restored table records in the catalog which copy of the log that was.
- **Rejected.** Rows have no commit number by which to date a vouching. Reading the log as of its restore works only while history lasts.
- **Test.** The reproduction of this name.
- **Cost.** Whoever vouches before any load has run is refused once, and must vouch again. The row stays in the log. One new field in the catalog, from version 5.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
