# A full disk refused a coordinator's first DROP

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** DROP TABLE failed with 53100 through any coordinator that had not yet made a definition.
- **Cause:** The audit's reserve was filled only after one of the coordinator's own entries.
- **Fix:** The writer fills it in each of its rounds, which come every second.
- **Test:** `bugs/rights/a-full-disk-refuses-a-coordinators-first-drop.py`.
- **Cost:** Every coordinator holds the 1 MiB from its start.
