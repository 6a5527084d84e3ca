# A WITH query draws for rows that are never read

**How it shows:** A sequence has moved further than in PostgreSQL. The rows are right.

**Cause:** PostgreSQL computes a WITH query as its rows are read. Here it is computed whole.

**Open.** A limit now passes the fence of an unsorted one with a single reader. A sorted one's rows are numbered first, which stops the limit.
