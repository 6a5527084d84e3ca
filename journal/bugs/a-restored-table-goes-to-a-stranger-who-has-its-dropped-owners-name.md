# A restored table went to a stranger who had its dropped owner's name

- **Found by:** an independent test of recovery.
- **How it showed:** A new role of that name owned the table after `restore --table`.
- **Cause:** A role whose id was gone was sought by name, even where ids mean the same.
- **Fix:** Only another cluster goes by names. A restrictive policy still binds the namesake.
- **Test:** `bugs/archive/a-restored-table-goes-to-a-stranger-who-has-its-dropped-owners-name.py`.
- **Cost:** A role that was dropped by mistake and made anew must be granted the table again.
