# A WHERE that computed some kilobytes a row failed for memory

- **Found by** an independent test of queries.
- **How it showed.** `WHERE repeat(s, 300) LIKE ...` gave 53200 on an idle cluster.
- **Cause.** The limit on one row's text was applied to a scan's whole batch. Each operator had to cut its batches by itself, and the scan did not.
- **Fix.** `Evaluator::select` halves a batch that is too much, whoever calls it.
- **Tests.** The reproduction of this name.
- **Cost.** None.
- **Later.** Its ASOF JOIN then answered, but [by comparing every pair](an-asof-join-on-some-computed-kilobytes-compares-every-pair.md).
