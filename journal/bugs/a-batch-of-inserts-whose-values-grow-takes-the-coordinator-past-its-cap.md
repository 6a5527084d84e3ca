# A batch of INSERTs whose values grow took the coordinator past its cap

**How it showed.** 3,000 INSERTs of a few bytes, each storing `repeat($2, $3)` of 400 kB, took the coordinator to 1.5 GiB. An independent test found it.

**Cause.** The batch became one VALUES list, and the executor computed all of its rows at once. It then copied the values into an array, at a place where the guard may refuse nothing. The first suspects, `pack` and the kept plan, had no part in it.

**Fix.** VALUES computes its rows a batch's worth of bytes at a time, and the copy can be refused. One INSERT with the same rows, which used to get 53200, now passes too.

**Test.** The reproduction of this name, in a smaller form. **Cost.** A list whose computed values pass 512 kB has its remaining expressions copied once. Its errors now come row by row, as PostgreSQL's do, and not column by column.
