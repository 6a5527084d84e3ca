# A changed time zone reached the expressions to its left

**How it showed.** `SELECT moment::date, go_east()` gave the day in Tokyo. An independent test of routines found it.

**Cause.** The session made a statement's calls first, and computed all of its plain expressions afterwards.

**Fix.** An expression that depends on a setting, and stands to the left of a volatile function or a `set_config`, is computed in its turn, as a `nextval` there is.

**Test.** The reproduction, and `settings_in_turn.sql`. **Cost.** One more binding of the statement for each such expression before an interpreted call.
