# The coordinators' log

The catalog, each segment's membership and every commit decision live in one Raft log, kept by three coordinators on
openraft. Four things had to be decided round it. All figures are from a development build (opt-level 1) on one
32-core machine that other work kept at a load of 40 to 120, so read them as upper bounds.

## A member that forgets

Raft assumes that a member remembers its votes and what it acknowledged. A replaced machine or a restored backup breaks
that, and the process cannot tell. Say A and B commit an entry while C is down, A pauses, and B returns with an empty
disk. B and C are a majority, neither has the entry, and they elect a leader. We saw exactly that by switching the
remedy off: `a_member_that_forgot_a_commit_does_not_outvote_the_one_that_has_it` then finds a leader in term 3.

The options were reasoned about; only the last was built.

| Option | Why not |
| --- | --- |
| Give an empty disk a new member id, and change the membership | It notices an empty disk but not an old one. |
| Abstain until the leader has caught it up | A wholly stopped cluster has no leader, and would never start. |
| Hear from one other before taking part | The one left out may be the only other holder of a commit. |
| **Hear from both others; adopt the highest term and the most recent log** | A restart beside a dead member waits. |

It runs before Raft starts, on the store alone, so openraft needs no change and a waiting peer can answer. A stopped
cluster therefore starts with no special case. The log is copied whole, which is cheap because it is short. The vote
needs care: if the other two are rival candidates in the highest term, the newcomer may already have voted for either,
so it spends that term's vote on itself. Otherwise it keeps or adopts the one vote that it can have cast, which lets the
old leader win again at once: after `kill -9` of every process, `up` had an empty default cluster taking writes in 0.2 s.

The cost is real. With one coordinator's machine dead, a restart of either other one stops the cluster until that
machine returns or someone runs `ledgerline declare-lost`. The declaration is kept on disk and lapses when the member
next asks to rejoin, which it must do before it can vote. It does not change Raft's membership, so a majority is still
two.

Two disks that go back in time together can still lose a commit. Nothing here detects that; [the hosts do](witnesses.md).

## Confirming leadership for each snapshot

A deposed leader must serve no stale snapshot, and every statement takes one. A lease would be free, but would rest
safety on clocks, which a paused process defeats; it was not built. So each snapshot waits for a round trip that began
after it was asked for, and one round trip serves all who were waiting. Two ways were built. Medians of three
alternating runs of `cargo run -p ledgerline-coordinator --example log_costs`:

| Median wait, and snapshots a second | 1 caller | 40 callers | 300 callers |
| --- | --- | --- | --- |
| openraft's ReadIndex (commit `0861d34`) | 283 µs, 3,400 | 496 µs, 79,000 | 570 µs, 503,000 |
| Ask both peers for their term, take the first answer | 119 µs, 7,300 | 178 µs, 195,000 | 297 µs, 662,000 |

We kept the second. It is about twenty lines, and `status` needs the same call to see which standbys have rejoined.

A wrong guess: we wrote it believing that ReadIndex waits behind a follower's flushes, and would stall reads during a
load. openraft's source says otherwise; a heartbeat's reply waits only for entries that the follower had already
matched. The gain is just the shorter path, and either would have done.

A commit record alone, with no segment to prepare, took a median of 0.8 to 1.4 ms in the same runs, and 40 callers
reached 10,000 to 31,000 a second, since one flush covers all that queued meanwhile.

## Keeping the log small

The whole log is in memory, with one thread writing it to redb behind. A snapshot every 1,000 entries seemed enough to
bound it, since a commit record is a few dozen bytes. But DDL rides in the record, and a view's text can be megabytes.
On reading the limits again we found that 64 such views would have made the log larger than one message, and a
restarted coordinator could then never have rejoined. Sending it in pieces would have left memory unbounded, so there
are limits instead: 8 MiB of definitions in one transaction, 32 MiB of catalog, and a snapshot every 8 MiB of log.

## How long a failover takes

A follower stands for election after 2.5 to 3 s of silence, and first polls the others so that a returning member
disturbs nobody. A new leader then gives a silent primary 4 s. The two add up when the leader's host dies. They could
overlap if standbys watched the segments too, at three times the heartbeats; 7 s is inside the target of 10, so they do
not. Raft, heartbeats and commits have a runtime, a port and connections of their own, away from sessions and rows.

Seconds until a new connection commits on every segment, while 40 clients run the close on 10 million rows (one run):

| Host | killed | killed, back with an empty disk | paused |
| --- | --- | --- | --- |
| without a coordinator | 4.3 | 3.1 | 3.2 |
| the leader's | 6.9 | 6.9 | 7.0 |

The two figures near 3 s are what losing a mirror costs: the faults came so close together that the host had probably
not yet taken its primaries back. On an idle cluster both were 4.2. None of that run's 10,144 statements failed. The
110 that were retried, and the writer's books, were checked and right; the rest were not checked. For the 75 s of the
run that came after the last fault, the leader proposed no change.

The longest that any client waited when the network was cut for 20 s, from a script since folded into `bench/robustness/faults` (one run; 3,782
commits, none lost, torn or seen after being refused):

| Cut | Reads | Writes | Healthy again after |
| --- | --- | --- | --- |
| a segment host, both ways or one | 4.0 | 4.2 | 2.4 to 2.9 |
| a standby's host | 4.0 | 4.2 | 3.2 |
| the leader's host, both ways or either one | 7.2 | 7.2 | 3.0 to 3.3 |
| only between the leader's host and a standby's | 4.1 | 4.2 | 2.9 |
| only between two segment hosts | 0.1 | 3.8 | 17.3 |

The last row flatters us. Its reads only gather. The leader hears from both hosts and so moves no primary, and a query
that redistributes between them would fail until the cut heals (reasoned, not run).

At 48 hosts of 4 segments on one machine, `up` took 0.7 s, and the 435 idle processes used 0.24 of a core together:
0.04 in the leader, and nearly all the rest in the copies.
