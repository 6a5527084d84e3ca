# A parameter in both bounds of BETWEEN loses its fraction or its time

- **Found by** an independent test of clients.
- **How it showed.** `amount BETWEEN $1 AND $1 + 1` described `$1` as an integer, so asyncpg cut 1.75 to 1 and got other rows. Release 0.3.0 answered rightly.
- **Cause.** A parameter had come to take its type from its first use, but both bounds were read before the value was compared with the lower.
- **Fix.** When a statement is read in PostgreSQL's order, that comparison is made first.
- **Test.** The reproduction of this name.
- **Cost.** None.
