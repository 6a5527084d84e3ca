# A portal outlived its Sync, and the unnamed statement died early

- **Seen:** By an independent review. Outside a transaction block, a portal of an empty query, or of a SET that was never executed, was still there after Sync, so its name gave 42P03. DEALLOCATE ALL and DISCARD ALL dropped the unnamed statement (26000).
- **Cause:** Portals ended only with a transaction, and those had begun none. The unnamed statement is kept among the named ones.
- **Fix:** Sync drops the portals whenever it leaves no transaction open. So does a COMMIT that finds none, whose own portal kept its name until Sync. Both statements spare the unnamed one.
- **Test:** `promise/portal-outlives-its-sync-and-the-unnamed-statement-dies-early.py`.
- **Cost:** None.
