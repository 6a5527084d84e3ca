# A restored table used the objects of a renamed database

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** After `restore --table` into a database that was made anew, INSERT and SELECT failed.
- **Cause:** An id from the cluster's own archive was followed into any database.
- **Fix:** It is followed only within the target database. Otherwise the object is matched by name.
- **Test:** `bugs/past/a-restored-table-uses-the-objects-of-a-renamed-database.py`.
- **Cost:** None.
