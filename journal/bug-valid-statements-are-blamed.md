# Valid statements are blamed

- **Seen:** `$2 := ...` in PL/pgSQL gave 42601, `DROP PROCEDURE p(OUT int, int, int)` gave 42725, and a key with a subquery that is spelled in two ways gave 42803.
- **Cause:** An assignment's target had to be a name, a procedure was sought by all its parameters even if modes were given, and such a key is matched by its syntax.
- **Fix:** The first two. The third is still open, and was not tried: stored views rely on that syntax too.
- **Test:** `rare_spellings.sql`. The reproduction still shows the third.
- **Cost:** None.
