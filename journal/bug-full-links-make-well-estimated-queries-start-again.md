# Full links make well-estimated queries start again

**Open.**

**Shows.** On a busy machine, `faults --stalls every_link` failed: 20 s after the failover, 15 queries of the close were stopped "to free its memory for others", and began again. All were answered.
On links of 4 Mbit/s, about 40 of 60 small joins do so. On 220bd883 none does. An independent review found it.

**Cause.** [A recall](bug-misjudged-queries-fill-the-short-lane.md) holds a query's estimate against the time since it began. When the whole cluster is slow, every query looks misjudged.

**Test.** `promise/full-links-make-well-estimated-queries-start-again.py`.
