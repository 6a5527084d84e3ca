# An upgraded cluster keeps some bugs until its version is raised

**Gone:** [no cluster below version 3 is served any longer](../one-served-version.md). What follows is how it stood in release 0.2.

- **Seen:** On a data folder of 220bd883, before `raise-version`, a restored partitioned table with a `serial` column is empty. ON CONFLICT under REPEATABLE READ skips a row for one that has been deleted,
  and a rollback does not undo ALTER SEQUENCE. That release's `docs/deploy.md` lists the others.
- **Cause:** Their fixes [need forms of version 3](catalogs-diverge-in-a-rolling-upgrade.md). Until the raise a host may run 220bd883, which cannot read those.
- **Why it stays:** To write those forms at version 2 made the coordinators' catalogs differ. The raise mends it.
- **Test:** `upgrades/an-upgraded-cluster-keeps-some-bugs-until-its-version-is-raised.py`, an expected failure. It first checks that a new cluster has none of the three.
