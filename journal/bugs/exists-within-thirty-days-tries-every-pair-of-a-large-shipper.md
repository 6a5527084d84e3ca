# EXISTS within thirty days tried every pair of a large shipper

- **Found by** an independent test of queries.
- **How it showed.** With one key of 3.6 million rows, `WHERE EXISTS` with an equal key and a range did not end.
- **Cause.** A right semi or anti join passed over the rows that had matched only if a probe row's range was over a quarter of the key's rows.
- **Fix.** Each block of 32 members points past itself once all have matched, and the pointers are shortened as they are followed. That serves a range of any length, and replaces the list of unmatched rows.
- **Tests.** The reproduction of this name.
- **Cost.** None.
