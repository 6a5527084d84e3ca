# A changed time zone reached the expressions to its left

- **Found by** an independent test of routines.
- **How it showed.** `SELECT moment::date, go_east()` gave the day in Tokyo.
- **Cause.** The session made a statement's calls first, and computed its plain expressions afterwards.
- **Fix.** Before a call whose body may change a setting, the session computes the expressions to its left that depend on one. A first fix did so before any volatile function, one expression at a time. It was undone, since it lost a collation, swapped two numbers of a sequence, and bound an INSERT of 4,000 rows once for each date. This one computes all in one query, keeps their collations, and leaves alone those that have an effect.
- **Tests.** The reproduction of this name, `values_before_a_change_of_zone.sql`, `settings_in_turn.sql`, and the reproductions of those three mistakes.
- **Cost.** One more binding for each such call.
- **Still open.** The defaults of omitted columns in an INSERT of several rows go by the last zone.
