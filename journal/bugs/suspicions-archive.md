# Suspicions about copies, archives and dumps

[Giving way](../giving-way.md#suspicions-that-were-not-bugs-or-are-left) has those about `pg_dumpall`, a promotion's skip and a follower's damaged file.

- **A restarted host with data follows a second founding.** It did no harm. A cluster of three grew to four, all were stopped, and the three were started empty. The fourth then ran no copy and deleted none. Added to the new cluster by `gp_add_host`, it stopped that with "the coordinators' log has lost commits". With the three old folders back, all 100,000 rows were there.
- **A stalled archive neither slows commits nor clears `healthy`.** That is as documented, and `status` spells out a lag of over a minute. `faults --archive` now takes the folder away, or makes it read-only, four times amid writes and DDL, and restores a moment from each outage. None was in a gap.
- **A promotion repeats values if lost commits took more than the skip.** Not staged. The follower cannot know what it never received, so no skip is always enough, and the manual says so.
