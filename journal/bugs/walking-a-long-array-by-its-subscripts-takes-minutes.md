# Walking a long array by its subscripts took minutes

Found by an independent test of queries. A million subscripts of one array, and a loop that filled 100,000 elements, each ran past 45 s.

- **Cause.** An array has no directory, so each subscript walked from its start. An assignment decoded and encoded the whole.
- **Fix.** A call [indexes a long value](a-look-up-in-a-subquerys-large-jsonb-copies-it-for-each-row.md) that many rows share. An assignment changes the variable where it is, and walks on from the last element that was assigned. Both now end within 6 s.
- **Test.** The reproduction of this name, and `long_shared_values.sql`.
- **Later.** [Reading in a loop](a-loop-that-reads-a-long-array-copies-it-each-time.md) was mended apart.
