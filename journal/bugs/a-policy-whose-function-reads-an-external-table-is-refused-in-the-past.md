# A policy whose function reads an external table was refused in the past

- **Found by** an independent test of the mends of external files, before their release.
- **How it showed.** Under `ledgerline.as_of`, a table gave 0A000 if its policy called a PL/pgSQL function that read an external table.
- **Cause.** Probably the new refusal of external tables in the past, though a policy reads the present.
- **Fix.** None of its own. It showed in twenty runs of twenty until the mends of definitions and rights were merged, and in none since. Which of them ended it was not traced.
- **Test.** The reproduction of this name.
- **Cost.** None.
