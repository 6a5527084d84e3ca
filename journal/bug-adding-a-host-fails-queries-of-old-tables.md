# Adding a host fails queries of old tables

**Open.** An independent review found it. Build 220bd883 has it too.

**Shows.** A host that was already running was added to a healthy cluster, with segments. For 0.8 s, reads, inserts and commits of the old tables got `57P03`, naming a new segment.
[deploy.md](../docs/deploy.md#changing-the-layout) says that they wait. What failed was rolled back, and nothing was lost.

**Likely cause.** `Leader::route_now` refuses at once for a segment without a primary, unless the leader is new. It does not tell a segment that has lost both copies from one that has had none yet.

**Not tried.** A segment that has never had a primary could be awaited as a failover is.

**Test.** `promise/adding-a-host-fails-queries-of-old-tables.py`.
