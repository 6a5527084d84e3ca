# A starved cluster took a sound host for degraded

**Showed.** In one of five runs of `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1`, at a load of up to 500 and while other work kept the machine's one disk busy, a standby's host lost all eight roles and had them back 21 s later.
There was no election, no statement was run again, and no answer was wrong.

**Cause.** It was degraded and not cut: it got eight stand-ins, its mirrors stayed until those were ready, and `status` called none of its copies `failing`. The log does not say whether for its disk or its links.
Neither the 2.5 s of slow flushes nor the 1.5 s of slow links in `degraded.rs` was stretched by patience, which was 8.

**Fix.** The first is stretched like one copy's limit. The second is stretched only by the lateness of the leader's own timers, since a leader whose link is slow hears every host late, and must still be found out.

**Test.** `a_starved_cluster_bears_a_slow_disk_or_network_for_longer_but_not_for_good`, in the simulation. The run itself met this once in five, so it cannot show that the longer limits are enough.

**Cost.** On a starved cluster, a host that is really slow keeps its roles until it has been so for up to 20 s in a row, and not 2.5, or 12 s and not 1.5 if it is its network. An idle copy, which flushes seldom, can take a minute to show that.
