# One upsert made a running ALTER TABLE deadlock

- **How it showed.** 40P01 at the end of the ALTER.
- **Cause.** The upsert held Append while it waited for Modify.
- **Fix.** A statement takes its strongest lock on an object first.
- **Tests.** `bugs/transactions/one-upsert-kills-a-running-alter-table.py`.
- **Cost.** None.
