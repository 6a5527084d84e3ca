# A role puts off a revoke by altering itself

- **Seen:** A role that looped ALTER ROLE on itself made most attempts to revoke its membership fail with 40001.
- **Cause:** Memberships, password and settings are one record, changed by compare-and-swap.
- **Fix:** A transaction that changes roles takes one lock just before it commits. There, and for each of its statements, it takes over the latest password and settings of a role, where it leaves them alone. Of two new passwords the last to commit stands, if its session may still alter other roles. Applying a commit is unchanged.
- **Test:** `rights::a_role_cannot_put_off_a_revoke_by_altering_itself` and `a_role_that_alters_itself_fails_neither_a_longer_transaction_nor_a_new_password`.
- **Cost:** Such commits take turns, and cost a lock and a snapshot more. Two changes of a role's settings still conflict.
