# Inserts of distinct keys deadlocked at COMMIT

- **How it showed.** 40P01, where PostgreSQL does not wait.
- **Cause.** COMMIT held one key lock while it waited for the next, which ON CONFLICT had taken out of order.
- **Fix.** COMMIT waits for one and only tries the others. If one is taken, it lets go and waits for that. Two transactions that each use ON CONFLICT
  on a table that the other inserts into can still deadlock.
- **Tests.** `bugs/transactions/inserts-of-distinct-keys-deadlock-at-commit.py`.
- **Cost.** None.
