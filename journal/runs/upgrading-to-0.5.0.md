# Upgrading to 0.5.0, checked from outside

An independent review ran release builds of 0.4.0 (f1b01b6e) and of 29178125b, on loopback, on a machine that was starved by other work.
Nothing was lost, and no answer was wrong.

## Data and archives

The tests had a data folder of each of formats 1 to 5, but no archive. Archives began with format 4, so 8069c2e0 and f1b01b6e each wrote one, which the tests now restore.

| Check | Result |
| --- | --- |
| `upgraded_close.py`, 200,000 rows | 10,000 queries across the upgrade and the raise, which took 12 s: none wrong or failed, 6 retried |
| `mixed_builds.py` | Forward, back, forward and raised, with no fault |
| `upgraded_data.py` | 18 answers agreed with 0.4.0 at each of five stages: in the present, on the follower, as snapshots after the rewrite of old files, and in six restores to two, three and four hosts |
| Three processes of `ledgerline host`, drained by the old program | One came back on the new build with an empty folder, and then all restarted without `init`. The rows stayed. |
| Both copies of a segment destroyed, with an archive that 0.4.0 began | At version 6 the segment was rebuilt. At version 5 a rollback brought every row back. |
| `mixed_builds.py --scripts` | **It exits with 10**, for the two statements below. |

- A PL/pgSQL function that matches a regular expression, called with `COLLATE "C.utf8"`, gives 55000 until the raise. Version 5 cannot send a call's collation.
  0.4.0 answered, though its manual said that this collation has no regular expressions. The changelog has the step.
- `TABLE whole_fleet.ship` gives rows, and 42P01 on either build alone. The rename of its schema, just before, rightly waits for the raise.

The first run of `upgraded_data.py` reported one difference, which was its own mistake. It deleted a row that a policy reads, and expected the old rights
in a snapshot, where policies read the present. It now deletes another row.

## Programs written for 0.4.0

Both builds ran the SQL examples of 0.4.0's manual, but for `COPY FROM STDIN` and with a folder for each bucket. They also ran its nightly example,
and its commands for backups, followers, drains and growth. The outcomes were the same.
No flag, setting, rule, function, view's column, metric, key of a log line or field of `status --json` has gone or changed its type.
Of the defaults, only a new cluster's `lc_collate` and `lc_ctype` differ.

The 10,624 statements of 0.4.0's own test scripts ran on that release, and on a cluster that had been upgraded from it.
Those that stopped working were cascades that meet, fetches after a write, and `set_config` beside a function of constants. The changelog has a step for each.
