# Suspicions about upgrades that were no bugs

- **`mixed_builds.py --scripts` from release 0.1 reports `day_first.sql`.** That release refuses `SET DateStyle = DMY`, so its INSERTs ran month first. This build takes the setting, and refuses to send it to a segment at version 1 (55000).
- **It also reports 22003 for 22013 in `windows.sql`.** The frames have a negative or NaN offset, and fail either way. `invalid_bound` has a segment of 0.1 fail in a cast.
- **A fix might be off at version 2 without a word.** Every mended reproduction of `lost/` and `wrong/` was run on a cluster that 220bd883 had founded. Those that show there are [listed](../../docs/upgrading.md).
- **An old view might change when it is bound again.** 220bd883 stored 24 forms, with fields of whole rows in joins, subqueries, recursion and functions' results. After a change of time zone, a refused DROP and renames, each agreed with PostgreSQL.
