# The defaults of several rows were drawn after their functions

**How it showed:** The PL/pgSQL calls in several rows of VALUES all saw the same `currval`.

**Cause:** The defaults were computed above the VALUES, when the statement ran. And a VALUES was computed one column after another.

**Fix:** If a call in the rows may use a sequence, each row is bound with its own draws after it, and those are made in turn with the interpreted calls.
The executor makes the volatile calls of a VALUES row by row.

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** The statement is bound once more for each default that precedes such a call. Rows whose functions only compute, or call `random` and the like, are not affected.
300 rows of a function that is affected take 13 s in a test build, and took 2 s. An independent review found that any volatile built-in function had counted,
which `the_defaults_of_several_rows_are_drawn_in_turn_only_for_a_function_that_may_use_a_sequence` shows.
