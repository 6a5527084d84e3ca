# Checking the promises from outside

The protocol's own tests were written with its code, and share its assumptions. So the promises were listed again from the
documents, and checked by clients that know only a DSN. [docs/promises.md](../docs/promises.md) has the list and the figures.

## How a read is judged

A general checker searches for an order of transactions that explains the record. We avoid the search: every transaction
writes its own number on every segment, so a read *says* which transactions it saw, and each of its other figures has one
right value. What is left is comparing sets. The price is that writers never touch each other's rows, so conflicts are left
to `crates/cli/tests/sql`. No search was built to compare with.

Crashes at each step of a commit need no hooks in the product. `strace` holds one process at a system call on its log, and
the victim is killed meanwhile. The same tool makes disks slow and failing, and a throttled link keeps rows half sent.

## What it found

| Found | By | Done |
| --- | --- | --- |
| Writers got `58030` from a primary whose flush failed, though its mirror was about to take over. 5 times in the first 210 faults. | `bad_disk failing` | It is now `40001` (f97cf52). None in the next 420. |
| During the close, a mirror whose flushes hung held commits for 5.04 s, against 5. Noticing took 3.55 s, since a stall is reported up to a heartbeat late, and the tail 1.5 s. | `slow_mirror` | A stall now gets 2.5 s (97b6df8). The next run gave 3.3 s, so most of the gain was a quicker tail, by luck; expect 4.5 s at such a load. |
| `pg_xact_status('…'::xid8)` was refused. | by hand | Accepted (f97cf52). |

No run lost a commit or gave a wrong answer.

**[Fixed later](degraded-hosts.md):** a host whose network was slow but answered kept its primaries. At 2 Mbit/s commits stopped for up to 15.5 s.

## Where the checker was wrong at first

Two of the planted bugs got through, and each showed a gap in the checker.

- **A snapshot without confirming the term** survived three cuts of the leader's host. A cut-off leader also stops by its own
  clock (read in the code, not measured), so it takes a pause, and a query that is sent *after* the new leader commits and *before* the old one wakes. Now the
  writer of the view leaves a silent coordinator after 3 s, and each coordinator has idle sessions that ask about one a second.
  Four pauses then gave 13 stale reads.
- **No epoch check** survived 40 kills of mirrors, since a restarted mirror still has what it flushed. The race needs a live
  mirror to be replaced while a commit is on its way. Slowing the coordinators' flushes by 100 ms while a host returns opens
  it wide enough: four such faults lost a segment. The simulation finds this one in 32 seeds of 100, and is the better guard.

Three more mistakes were in the checks that came with relays, roles and the soak.

- **A journal entry of 64 lines missed some of 36 segments.** So a commit passed a paused mirror, which the fault then took for stale, and
  its rightful promotion was reported as a breach. The coordinator's log showed that it had the segment's last commit. An entry now has as many lines as it takes.
- **The check of placement writes, but was judged as a reader**, and got `40001` as roles went home. That race was real, and
  [has since been fixed](stalls.md#a-write-as-its-role-goes-home).
- **A standby that has once led keeps some 75 more descriptors**, and a mirror that has been a primary some 30. That is a step and no leak. Letting each
  process grow to its busiest peer's level would have hidden a quiet one's leak, so for a time a process was compared with itself, afresh from when it first led.

## Does the close slow down?

A restart hides a leak, so the soak kills nothing in its first half. It compares processor time, since waits on a shared machine vary
twofold between rounds. Separately, on 50 million rows in memory at 5bef575, 1,500 of the writer's transactions left the cost of one at 0.112 to 0.118 s of processor
time, and that of the same 200 queries at 30 to 33 s, with no trend. That does not rule out a cause in a real disk.

In the soak a resting primary did grow, from 42 to 56 MiB in half an hour, which looked like a leak. 120,000 small queries added nothing once warm. Then 234,000
small writing transactions on bdcd03d, with a reading after 20 s of rest every 19,200, gave two levels with no trend in either: 45 to 53 MiB of heap, or 79 to 90, with
a few readings between. The likely cause of the rise is the 16 MiB cache of footers, which keeps those of deleted files until it is full. That was reasoned, and not measured.

## Three changes to the older fault tests, reviewed

- **`Processes::pause` waits until every thread has stopped** (18a7ca5). As strict. It changes no assertion, and the test that
  had failed was wrong: a standby that has not stopped yet may rightly confirm its leader.
- **Each writer starts at a different coordinator** (18a7ca5). Its assertions are the same, it still leaves one writer on the
  leader, and it adds forwarding. But it is weaker in two ways: progress by any writer counts, so the paused leader is woken after one
  failover and not after its clients' 20 s, and the stuck writer need not have recovered by then. The 22 s that prompted it were the
  clients' own patience, and neither version held that time to a limit. `bench/robustness/faults` now does, with clients that reconnect.
- **`a_leader_that_slept_through_an_election…` reads a view** (eee7bbb). Stricter, since no segment can refuse in the coordinator's place.
  With the confirmation removed it failed 5 runs of 6, and without that bug 0 of 6. It is a race, so one pass proves little.

## A fault that the rig did not list

`bench/robustness/faults` pauses each host to copy its disk, with the clients running, and
did not say so. On an overloaded machine one run had 18 readers cut off at about that moment, with no fault to explain it. Its logs were not kept, but
holding the leader's pause for 3.4 s gave the same report, with 18 and 20 readers: the standbys had rightly elected another.
A pause of over a second is now listed and judged like any other. The usual one, of 0.1 to 0.6 s, still excuses nothing.

## Checks that were changed after they were written

Someone other than the author of each change read it. The first four accepted something that the earlier form did not, until [they were restored](#those-four-made-strict-again).

| Check | Change | Why |
| --- | --- | --- |
| The pause in which a host's disk is backed up | One of over 1 s is now listed as a fault, and judged as a paused host is. | A run failed with 18 readers cut off. Holding the leader's pause for 3.4 s gave the same report. The first run's logs were lost, so that cause is not proven. |
| The check of where rows lie | It is judged as the write that it is, and no longer as a reader. | It got `40001` as a role went home. That race was real. |
| The soak's rule for creep | A process's baseline starts again once, when it first leads. | The original rule flags two processes in the hour that was run, each for a single step. |
| Floods sent as a member, in `bench/robustness/attack.py` | They are a third as frequent. | Strangers and clients now flood too. `cluster/members.rs` tests members' floods by itself. |
| Journal entries | They are longer. | On 36 segments they missed some, which gave a false breach. The same seed was then run again. |
| Endless recursion, among the hogs | It was replaced by a finite one, and then restored. | A review found that nothing tested it any more. |

## Those four, made strict again

| Check | Now | Result |
| --- | --- | --- |
| The backup's pause | It excuses nothing, however long. As at first, it is taken while the clients work, so an old disk has some of their commits and lacks the rest. Most of the disk is copied beforehand, which keeps the pause short. | Taking it before the clients began was tried first, and a review found that weaker. |
| The check of where rows lie | It is judged as a reader again, and must still get through. [The race is fixed](stalls.md#a-write-as-its-role-goes-home). | 35 faults passed, and it got through 12 times in the soak. |
| Floods sent as a member | 0.25% of connections, against 0.2% at first. Strangers' floods come on top. | 4,000 statements passed. |
| The soak's rule for creep | Each process against itself, for its whole life, and a coordinator in the same role. | **The original failed once in 23 minutes**, as below. |

Connections between processes are now closed after 30 s without use. In the soak a coordinator went from 31 descriptors to 91 while it led, and back to 30. But the rule flagged another, which was a standby in the first third of its
life and *the leader* in the last: 30 and then 79. Nothing was wrong or lost in that run's 48 faults. A former leader also stays larger, at 57 MiB against 30 in a development build, where the rule allows 53.5. About 12 MiB of
that is pages of code that it has run, and the rest was not traced. That run did not flag it, since it came early.

The first is the rule's mistake: a leader needs its connections, and could pass only by closing them between queries. So each late sample of a coordinator is now held against its own early samples in the same
role, or if it has none, against those of the coordinators that had that role then. The thirds and the allowances are the same, and so is the verdict on any process whose role never changed. It is stricter in one case:
a process that led at first is now held to a standby's size afterwards. The failed run's figures pass it, with the roles read from the descriptors. Moving the leadership home before each measurement was not
tried, since that takes further faults.

The second was the system's. The rest was freed memory: blocks in the caches of threads that had gone to sleep, and pages too few for the idle purge. A coordinator now gives both back five seconds after it stops leading, and
an idle worker of any process flushes its cache. After a small close, a former leader fell from 67 MiB to 44 where it had stayed at 66; a standby had 24, so the rule allows 46. What remains is mostly code.
