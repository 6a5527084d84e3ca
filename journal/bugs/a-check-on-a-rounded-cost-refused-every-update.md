# A CHECK on a rounded cost refused every UPDATE

- **Seen:** An independent review stored rows under `CHECK (cost = (a / 7.3) * (b / 3))` with 220bd883, and raised the cluster version. `UPDATE ... SET note = 'y'` then failed with 23514.
- **Cause:** The check was computed again, now exactly, and [the stored cost is rounded](product-stored-before-an-upgrade-differs-in-its-last-digit.md).
- **Fix:** A replaced row is not put to a validated check that is only arithmetic on numbers which the statement leaves alone. In PostgreSQL such a check could not fail.
- **Test:** `a_row_whose_rounded_cost_passed_a_check_can_be_updated_after_the_raise` in `cluster/releases.rs`.
- **Not covered:** A check that also reads text or dates, or calls a user's function; a partition's own check; and a restore or a copy of such rows.
