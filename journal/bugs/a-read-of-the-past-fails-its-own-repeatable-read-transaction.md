# A read of the past failed its own REPEATABLE READ transaction

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** The second read as of `statement_timestamp()` gave 40001, though nobody wrote.
- **Cause:** The empty commit that settled the first moment counted as one that the snapshot lacks.
- **Fix:** A coordinator remembers its last 10,000 empty commits. If only those follow the snapshot, the moment is read at the snapshot's commit.
- **Test:** `bugs/past/a-read-of-the-past-fails-its-own-repeatable-read-transaction.py`.
- **Cost:** None. [Other coordinators' empty commits](another-coordinators-read-of-the-past-fails-a-repeatable-read-transaction.md) came later.
