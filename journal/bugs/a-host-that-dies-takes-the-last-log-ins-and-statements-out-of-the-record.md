# A killed coordinator lost its last entries

- **Found by:** a review of the documents against the promises.
- **How it showed:** A DELETE had committed, but neither it nor its log-in and denial were recorded.
- **Cause:** Entries waited in memory for up to a second.
- **Fix:** Those of log-ins, denials and commits are written to their file before the client is answered. From version 5 a stand-in for the statement is written before its commit too.
- **Test:** `bugs/rights/a-host-that-dies-takes-the-last-log-ins-and-statements-out-of-the-record.py`.
- **Cost:** Two unsynced appends for each commit of a write, which may wait behind a flush. Their frames are small and compress poorly, so a book holds fewer small writes. A power cut can still take the last two seconds.
