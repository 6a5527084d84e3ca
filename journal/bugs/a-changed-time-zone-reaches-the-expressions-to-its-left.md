# A changed time zone reached the expressions to its left (partly open)

**How it showed.** `SELECT moment::date, go_east()` gave the day in Tokyo. An independent test of routines found it.

**Cause.** The session made a statement's calls first, and computed all of its plain expressions afterwards.

**Fix.** An expression that depends on a setting, and stands to the left of a `set_config`, is computed in its turn.

**Undone.** The same before any volatile function. A review found that this lost a collation, swapped two numbers of a sequence, and bound an INSERT of 4,000 rows once for each date. Those take plainer use than the bug does.
A next try should hold only for functions that may change a setting, compute all such expressions in one query, keep their collations, and leave alone those that have an effect. It must also cover the cast to a column's type.

**Test.** `settings_in_turn.sql` and `a-function-beside-a-set-config-has-the-zone-of-its-place.sql`. The reproduction is still an expected failure.
So is `a-set-config-in-a-view-misses-a-function-to-its-right.sql`, which the round trip of the scripts as views found.
