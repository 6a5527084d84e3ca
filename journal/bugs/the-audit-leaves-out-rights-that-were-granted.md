# The audit left out rights that were granted

- **Found by:** an independent test of rights and the audit.
- **How it showed:** `objects` lacked grants on columns, tables after the hundredth, and the newest of many grantees.
- **Cause:** The list was cut at 100 items of 500 bytes, and only rights on whole objects were printed.
- **Fix:** Nothing is cut: long lists go on in further items and entries. Columns, default privileges, the rights that those give a new object, `IN ROLE` and `ADMIN OPTION` are printed too.
- **Test:** `bugs/rights/the-audit-leaves-out-rights-that-were-granted.py`, `cluster/logbook.rs`.
- **Cost:** A very large grant takes several rows, and more memory until it commits.
