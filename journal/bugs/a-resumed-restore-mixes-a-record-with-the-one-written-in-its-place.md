# A resumed restore mixed a record with the one written in its place

- **Found by:** an independent test of recovery.
- **How it showed:** The restore succeeded with 30,112 of 90,000 rows.
- **Cause:** A lost record is written anew under its number. A new leader read the new one, whose base has only later commits, and so found no files for the remaining passes.
- **Fix:** `Archive::replay`, through which every restore, rollback and follower reads a snapshot, fails unless its commit lies between the base and the last record's end. The restore is given up, and the next run begins anew.
- **Test:** `bugs/archive/a-resumed-restore-mixes-a-record-with-the-one-written-in-its-place.py`.
- **Cost:** A rollback that has already emptied the cluster cannot be given up, and waits for the record to be put back.
