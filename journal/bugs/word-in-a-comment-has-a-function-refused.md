# A word in a comment had a function refused

**How it showed:** A PL/pgSQL function that only computes was taken to draw if a comment, a string or a variable had a word such as `update`, or if any name was quoted.

**Cause:** `may_draw` searched the words of the body.

**Fix:** It asks for a *survey* of the parsed body (`plpgsql/src/survey.rs`): the statements tell the effects, and the tokens the names (`sql/src/routine/volatility.rs`).

**Test:** The reproduction, and `volatile_conditions.sql`.

**Cost:** Such a body is parsed when its caller is bound. The interpreter then uses the same parse.
