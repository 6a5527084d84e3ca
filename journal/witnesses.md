# The hosts as witnesses of the log

## The problem

[The copies' watermarks](unreadable-is-not-absent.md#when-all-three-coordinators-vanish-or-go-back-in-time) expose a log from an old backup, but left three gaps.
The old log answered until a copy that was ahead of it replied. A statement that was running then went on. And a commit that changed only the
catalog, such as a `REVOKE`, is in no copy, so its loss was never noticed. Each has a test in `cluster/damage.rs` that fails on release 0.1.

## The options

These were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Prepare an empty write set on some segment for each commit to the catalog, and wait for a copy of every segment | One segment with both copies down would stop every other. An old log also does not know where later copies are. |
| Wait for every host after each election | One dead host would stop the cluster. |
| Have the hosts record each term's nonce, and no commits | It misses a backup of running coordinators, and raises an alarm over a term in which nothing committed. |
| Have the hosts record every commit before it is acknowledged | It adds a round trip and a flush to every commit, after the log's own. |
| **The same, but only a term's first commit and those that touch no segment wait** | Any other commit is on two copies, and reaches the hosts within half a second. |

Half of the hosts must record, and more than half must be asked, so the two sets meet. A majority alone is weak in the likeliest accident:
in a cluster of four, the three coordinators' machines are restored whole, and they are a majority. So the leader asks all, and at first settled for a majority after 5 s.
That [lost commits](bugs/restored-majority-answers-and-commits-as-of-the-backup.md), and it now waits until an operator excuses a host.

That wait would have been added to every failover in which a host died. But a disk goes back in time only while its process is down, and
rejoining makes up for one. So two coordinators that have kept running since the log was last vouched for vouch for it themselves, in one round trip.
One would not do, since it may have been lagging while the other two committed and were then restored.

The hosts' calls need cluster version 2, so a cluster that was upgraded from 0.1 has witnesses only after `raise-version`, and a log from before that does not ask them.

Medians of 400 alternating statements, on four hosts of a test build, on one heavily loaded machine:

| | Before | After |
| --- | ---: | ---: |
| `INSERT` of one row | 11.4 ms | 11.8 ms |
| `CREATE OR REPLACE VIEW` | 5.4 ms | 6.9 ms |

## One coordinator with an old disk

[Rejoining](coordinator-log.md#a-member-that-forgets) hears from both peers, so one old disk should lose nothing. Reading it again found a hole.
An operator's declaration that a peer is lost is kept on that same disk. A backup from such a time brought it back long after it had lapsed, and the
coordinator then rejoined without the only other holder of a commit. A declaration now counts only if the remaining peer holds it too.

## Scrubbing the coordinators' files

redb checks its checksums only with exclusive access. Pinning a read transaction and copying the file at leisure was rejected, because we could not be sure
that it also pins redb's own tables. The writer instead copies the file between two flushes, from a page cache that was just refilled from the disk, and
the copy is opened as a start would open it. It is then compared with memory, because redb silently goes back one commit when its last is damaged.

## What is left

- If every host that recorded a commit is down or was restored too, and an operator excuses those that are down, the old log answers until one that is ahead is heard from.
  Nothing can tell that from a whole backup with a host down.
- A leader that is waiting for the hosts does not hand over to a standby that reaches more of them.
- The pause of the writer while a large Raft file is copied was not measured.
