# A dead host took more memory than was counted

- **Seen:** Found by arithmetic. With three hosts of four segments, each survivor runs 13 processes, and `memory_needed` counted 10. A machine that was accepted could then run out.
- **Cause:** It counted one tail mirror, which is enough only from `2 × segments_per_host + 1` hosts.
- **Fix:** It counts an even share of the dead host's copies.
- **Test:** `a_host_needs_memory_for_its_share_of_a_dead_hosts_copies`.
- **Cost:** A host of a small cluster may refuse a machine on which it used to start, unless it is given `--overcommit`.
