# A role puts off a revoke by altering itself

- **Seen:** A role that looped ALTER ROLE on itself made most attempts to revoke its membership fail with 40001.
- **Cause:** Memberships, password and settings are one record, changed by compare-and-swap.
- **Fix:** A transaction that changes roles takes one lock just before it commits. If it leaves a role's password and settings alone, it takes over their latest values. Applying a commit is unchanged.
- **Test:** `rights::a_role_cannot_put_off_a_revoke_by_altering_itself`.
- **Cost:** Such commits take turns, and cost a lock and a snapshot more. Still open: a further statement in the same transaction, or a change of that role's password, can get 40001.
