# The audit did not name a new role that a member joins

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** `CREATE ROLE staff ROLE ann` was recorded with `unknown (OID=...)` as the group.
- **Cause:** Groups were named by the catalog from before the statement.
- **Fix:** The roles that the statement creates are looked at first.
- **Test:** `bugs/rights/the-audit-does-not-name-a-new-role-that-a-member-joins.py`.
- **Cost:** None.
