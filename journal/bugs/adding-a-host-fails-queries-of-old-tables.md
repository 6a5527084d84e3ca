# Adding a host failed queries of old tables

**Showed.** For 0.8 s after a host was added with segments, reads, inserts and commits got `57P03`, where [deploy.md](../../docs/deploy.md#changing-the-layout) says that they wait. An independent review found it.

**Cause.** `Leader::route_now` did not tell a segment that has lost both copies from one that has had none yet.

**Fix.** A segment before its first epoch is awaited as a failover is.

**Test.** `layout/adding-a-host-fails-queries-of-old-tables.py`. **Cost.** If the new host was never started, statements are refused after 15 s, and not at once.
