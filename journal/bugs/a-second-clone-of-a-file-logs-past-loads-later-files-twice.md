# A second clone of a FILE_LOG's past loaded later files twice

- **Found by** a review of the fix.
- **How it showed.** A FILE_LOG that was replaced by a clone of a clone of its past loaded the later files twice.
- **Cause.** A plain CLONE dropped the mark that the log was set back.
- **Fix.** From cluster version 5, every clone of a table with a log's columns gets a mark of its own. A clone of the present is out of date too, after the next load.
- **Test.** The reproduction of this name.
- **Cost.** A clone that is up to date must be vouched for as well.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
