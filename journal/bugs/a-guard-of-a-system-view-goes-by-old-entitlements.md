# A guard of a system view went by old entitlements

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** A former operator set `ledgerline.as_of`, and then read today's `pg_stat_activity` and ended another role's session.
- **Cause:** Only tables counted among what a SECURITY DEFINER function reads, and system views and functions are of the present.
- **Fix:** A definer that reads a table and uses a system relation or function is refused, unless that is known to give every role the same. The right to read the table does not help. A view that reads such a relation counts as asking who reads.
- **Test:** `bugs/past/a-guard-of-a-system-view-goes-by-old-entitlements.py`.
- **Cost:** Such a function runs in the past only for its owner.
