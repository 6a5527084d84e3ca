# A limit asked for each refused value alone

**How it showed:** `WHERE n > 250000 LIMIT 10` over a column of `nextval` went from 0.2 s to a timeout, once limits [paced their draws](calls-are-made-beyond-a-limit-that-is-not-known-beforehand.md).

**Cause:** Each cut of a batch costs a round trip to the coordinator, and there was one for every few refused rows, without end.

**Fix:** A limit makes at most 4,096 cuts on a site. After that whole batches draw.

**Test:** `queries/limit-asks-for-each-refused-value-alone.py`.

**Cost:** Past that bound the sequence moved up to a batch further than in PostgreSQL. The cuts now [go by a forecast](calls-are-made-beyond-a-limit-over-stored-or-numbered-rows.md) from there on.
