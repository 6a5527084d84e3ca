# Full links make well-estimated queries start again

**Shows.** On a busy machine, `faults --stalls every_link` failed: 20 s after the failover, 15 queries of the close were stopped "to free its memory for others", and began again. All were answered.
On links of 4 Mbit/s, about 40 of 60 small joins do so. On 220bd883 none does. An independent review found it.

**Cause.** [A recall](misjudged-queries-fill-the-short-lane.md) held a query's estimate against the time since it began. When the whole cluster was slow, every query looked misjudged.

**Fix.** A recalled query first asks its sites, eight segments a second, how long it has computed or slept there. It stops only once that is 64 times its estimate on one of them, and at least 250 ms.
A user's function may wait where that is not seen. So a query that calls one is judged as before, and so is any that has run for a minute.

**Found by an independent review.** At first only batches that had ended were counted. A crowd that was inside one slow `regexp_replace` was never proven, and a look-up behind it took 58 s instead of 0.1.
A batch that outlasts its slice now counts as it goes (`sharing/misjudged-queries-inside-one-long-expression-stop-the-others.py`).

**Cost.** A new call, `get_time_spent`, from cluster version 3. A crowd that is misjudged and busy must have that much processor time before it gives way, so others wait longer behind it, though not for over a minute on that account.
A well-estimated query that full links hold up for over a minute can still be started again, once, since it then counts as long.

**Test.** `sharing/full-links-make-well-estimated-queries-start-again.py`.
