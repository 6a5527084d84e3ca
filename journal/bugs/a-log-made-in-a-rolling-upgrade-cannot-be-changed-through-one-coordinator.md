# A log made in a rolling upgrade could not be changed through one coordinator

- **Seen:** In an independent review. A load made its error log while a standby ran 220bd883. Through that standby, truncating the log or renaming its table then failed with 40001, even after the upgrade.
- **Cause:** That standby lacked `log_of`.
- **Fix:** The field [belongs to version 3](catalogs-diverge-in-a-rolling-upgrade.md), and is not set below it.
- **Test:** `what_worked_at_version_2_needs_no_later_form`, and `bench/robustness/mixed_builds.py`.
- **Cost:** None.
