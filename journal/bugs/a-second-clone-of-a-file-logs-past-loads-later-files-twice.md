# A second clone of a FILE_LOG's past loads later files twice

- **Found by** a review of the fix. It is open.
- **How it shows.** A FILE_LOG that is replaced by a clone of a clone of its past loads the later files twice.
- **Cause.** A plain CLONE drops the mark that the log was set back.
- **Left to try.** Have a clone inherit that mark.
- **Test.** The reproduction of this name.
