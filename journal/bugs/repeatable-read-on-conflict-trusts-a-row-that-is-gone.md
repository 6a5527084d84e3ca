# Under REPEATABLE READ, ON CONFLICT trusted a row that was gone

- **How it showed.** DO NOTHING skipped a row because of one that another transaction had deleted.
- **Cause.** Only the rows that were stored were checked against the latest snapshot.
- **Fix.** A scan with `Since::Superseded` shows the rows of the snapshot that have been deleted or updated since, following patches and compactions
  (`storage/src/superseded.rs`). A proposed row that meets one fails with 40001. The stamp has the segments apply the latest commits first. Rewriting
  the skipped rows was considered, and would have made two DO NOTHINGs of one key conflict.
- **Tests.** `bugs/transactions/repeatable-read-on-conflict-trusts-a-row-that-is-gone.py`; `sql/keys.rs`.
- **Cost.** One more snapshot and join, under REPEATABLE READ only. A row that a sort has mixed with a changed one gives a needless 40001. Format: the
  variant `Since::Superseded`, since version 3. Below that the check is not made.
