# An UPDATE skipped a CHECK that asks about its transaction

- **Seen:** By an independent review. Under `CHECK (stamp * 1 >= txid_current())`, an UPDATE of another column went through, where PostgreSQL raises 23514. So did ON CONFLICT and MERGE.
- **Cause:** [A check that is only arithmetic on unchanged numbers is skipped](a-check-on-a-rounded-cost-refused-every-update.md). The binder turns such a call into a constant, so this check looked like one.
- **Fix:** A check is not skipped if a value of the session or the transaction went into it.
- **Test:** The reproduction of this name.
- **Cost:** None.
