# An export could not be cancelled while its folder hung

- **Seen:** If the folder's server died while an export published its files, no cancel or timeout ended the statement, and its locks stayed.
- **Cause:** Publishing is the export's commit, and the session waited for its outcome without a limit.
- **Fix:** Once it is interrupted, the statement waits 15 s more, and then fails with 08007, which says that the files may yet appear. The publishing itself goes on.
- **Test:** The reproduction of this name.
- **Cost:** An export that is cancelled during a slow copy in a bucket may get 08007, where it would have succeeded later.
