# Valid statements were blamed

- **Seen:** `$2 := ...` in PL/pgSQL gave 42601, `DROP PROCEDURE p(OUT int, int, int)` gave 42725, and a key with a subquery that is spelled in two ways gave 42803.
- **Cause:** An assignment's target had to be a name, a procedure was sought by all its parameters even if modes were given, and such a key was matched only by its syntax.
- **Fix:** The first two are read as PostgreSQL reads them. A key of GROUP BY, ORDER BY or DISTINCT ON is also matched where its subqueries have equal plans, once their columns are numbered alike.
- **Test:** The reproduction, `rare_spellings.sql` and `grouping_by_keys.sql`. At first a view kept both spellings: `postgresql_takes_the_definition_of_a_view_whose_key_was_spelled_in_two_ways`.
- **Cost:** None.
