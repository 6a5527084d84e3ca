# A degraded host

A host with a 2 Mbit/s link or a crawling disk answers every heartbeat, so it kept its primaries, and went on leading if it led.
Commits once stopped for 21.8 s. **All figures here are from one machine**, with 4 hosts x 2 segments in network namespaces, the
`dev` profile, and a load average of 150 to 240 on 32 cores. Disks were slowed with `strace`; 10 operations a second on a VM was not repeated.

## Telling a slow link from a busy cluster

Only the last of these was built. The others were rejected by reasoning.

- **Time the probes.** A slow link delays them by about 100 ms, and so does a starved process.
- **Time the queries' streams.** Free, but a host that has lost its roles has none, so nothing would show that it is better.
- **Send something large.** Hosts that mirror each other send 256 KiB every 2 s, beside the probes. That is 1 MB/s each way for a host with
  four segments, however large the cluster. A link is slow when three small probes *overtake* bandwidth probes that each take over 0.75 s. It is a
  count, and a paused or starved process adds nothing to it.

A host is degraded when most of its links are slow *and* most of the others' are quick (under 0.15 s). A sound link that is full of traffic
could look the same, and its trouble would follow the work to the next host, so one that carries 8 MiB/s is excused. That excuse is
tested only in the simulation. For the same reason each coordinator waits twice as long between its handovers, up to ten minutes.

## Disks

A flush used to count only when it had ended, and each copy was judged alone, after 4 s. Now it counts while it is under way, and two
copies on one host that have both been slow for 2.5 s are enough. A copy without a role flushes a small file each second, and gets no
role until that is quick. A member does not do so while all is well, so an idle cluster does not touch its disks.

## Measured

`python bench/robustness/faults --only 'slow_network|degraded|every_disk'`. The longest time without a commit, in seconds:

| The leader's host | Before (one run of 60 s each) | After (four runs; two for the disk) |
|---|---|---|
| sends at 2 Mbit/s | 10.2, and still leading | 6.0 |
| receives at 2 Mbit/s | 7.8, and still leading | 5.8 |
| each flush takes 3 s | 6.1, and still leading | 4.0 |

For any other host the worst of 20 runs was 3.9 s, and 3.5 s for a disk. Roles came back 12 to 19 s after the fault ended. With every disk
slow there was no election. The close at 10 million rows (500 queries, on a real disk, at a load average of 237) changed no membership.

## What was wrong at first

With the detection alone, a host that sent slowly still stopped commits for up to 13.7 s, in 6 runs of 16 for more than 5.5 s.

- **Its mirrors were blamed.** They stall a second before the degradation is known, and were shunned for 10 s, so nobody could take over. They
  are now pardoned. The worst of the next 16 runs was 7.7 s.
- **Statements waited for the old primary's rows.** They stopped watching for a lost primary once every segment had reported, but a report
  can overtake the rows.
- **The new mirror joined a transfer from the old primary**, and stalled in its turn. That was read from the logs' timing and the code.
- **When all links slowed at once, the first host whose links were found slow was called degraded.** The simulation showed it. The contrast must now last 1.5 s.

Not explained: once, before those fixes, writes stood still for 7.6 s just *after* a host had its roles back. Our guess is TCP, which
remembers the slow link on each old connection. We did not see it again in some 100 such faults.

## Keeping mirrors off the coordinators' hosts: built, and dropped

A host's mirrors are on the next hosts, so when the first leader's host dies, its successor's host also gains a primary. Starting the
mirrors three hosts further on prevents that, in five lines. But the leader's host holds *somebody's* mirrors: on 8 x 4 it would gain a
primary in 4 deaths of 8 instead of 5, and the worst case is the same. And a dead host's partners would coincide, so that backfill comes
from 5 hosts instead of 7. On 7 x 2 the test of that found 2 instead of 4. Choosing the leader by its host's load would cost the sessions a
second failover. So placement is as it was.

## The checks can fail

`degraded_host leader` failed in all three variants on the program as it was before. The three tests of `crates/cli/tests/cluster/backfill.rs`
each failed with a bug planted for it: no throttle, no handover to the home copy, and no waiting for hosts that vanish together.
None was planted for fetching a file twice.

## Still weak

- The two rules for a network need three hosts. With two, nothing says which end is slow.
- A client that connects through a degraded standby is served slowly, and is not sent elsewhere.
- A link of 3 Mbit/s or more may not count as slow, and neither does a slow processor.
- A degraded primary whose other copy is still backfilling keeps its role, and is the source of that backfill.
- Backfill is throttled between files, of up to 48 MiB, and for each copy, not for each host.
