# Commit across segments: one record, and facts instead of orders

`docs/protocol.md` has the protocol and its argument. This is how it came to differ from the starting design. The
alternatives here were reasoned about and not built; the figures are for what was built.

## The problem

A transaction must be on both copies of every segment that it touched, or nowhere, through the loss of any host. Disks may
go back in time, and leaders may carry on after they are deposed. At 4,000 segments nothing may cost a word per segment
per commit.

## Ship write sets, not the log

The design had the primary ship its log, so that both copies hold the same bytes, with hashes to show that a returning
copy's log is a prefix of the truth. That needs positions, truncation of a divergent tail, and a second path for a mirror
that starts in the middle.

But the coordinators' log already orders every commit, and a transaction's effect on a segment is an immutable value. So a
segment's state is a function of one number: its last commit. Each copy keeps a log of its own, the primary sends the mirror
each write set, and both hear outcomes from the leader. Nothing is ever truncated or compared, and "has the unbroken chain" is
`applied == last_commit`. The data files are still the same bytes under the same names; the two `log` files are not.

## No abort records

The design told a segment of an abort after an abort record. That is a Raft write for every failed statement, and something
must remember who has been told. Instead each heartbeat lists the transactions that are still open, and whatever is neither
open nor in the chain is dead. The same rule removes orphan files after a crash.

The danger is calling a transaction dead while its record is in flight. The simulation plants exactly that bug and catches it
in 10 of 100 seeds.

## One epoch in the record

The design put each touched segment's epoch in the commit record. We draw all epochs from one counter, so the record says
only when its prepares were made, and is void if any of its segments has changed since.

**Wrong at first:** we assumed that a Roaring bitmap of the segments would take a bit each. A test that we wrote to confirm
it measured 8,036 bytes for 4,000 segments, since below 4,096 members it is an array of 16-bit numbers. Encoded as runs, the
whole record is under 100 bytes.

## Push, don't ask

The design had a segment ask the coordinator for a commit that it had not heard of. The leader pushes every commit at once
anyway and repeats it with each heartbeat, so a statement simply waits. A segment therefore needs no coordinator's address
and no idea of who leads.

## Figures

One busy 32-core machine (load average 60 to 110), one run each, release build, one client.

| | |
|---|---|
| single-row INSERT, 4 hosts x 2 segments | median 4.9 ms, 99th percentile 54 ms |
| INSERT into a replicated table, 48 x 4: 384 flushes on one disk | median 82 ms |
| idle CPU at 48 x 4, all 435 processes | 0.18 cores: copies 0.13, leader 0.03 |

The record of a commit is not waited for on the copies: it lingers 100 ms to share the next flush, and the coordinators keep
the outcome until both members report it durable. So a commit waits for one flush on each copy, in parallel, and one Raft round.

## Left undone

- The leader calls each copy separately. At thousands of segments those calls should go by host.
- A transaction whose record is rejected prepares again on every segment, not only the one that changed.
