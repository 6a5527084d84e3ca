# Racks

## The problem

A host's mirrors lay on the next four hosts. With racks of twelve, 152 of 192 segments had both copies in one rack, and the first rack had all three coordinators.
Cutting off eight neighbours among 48 machines stopped the warehouse until they returned.

Placement was not the whole of it. The leader took many silent hosts for a reboot, and started no new mirror for 30 s. It also took them for a sign of load, and doubled its timeouts.

## A plan in the log, or a balancer that is always on

A balancer that compares the layout with an ideal at each step needs no state. It was not built, because it would undo an operator's `gp_move_home`, would fill
a host that was added as a spare, and could change its mind in the middle. So the leader plans once, when it is told something, and puts the list of moves in the log. Progress is the
length of that list, any leader carries on, and retiring a host is the same plan with one more constraint.

A cluster is founded in a version that has no racks. So its homes are spread at the founding, and its racks are named by the next change, as for any running cluster.

## Where the mirrors go

A formula, such as a rotation by the size of a rack, serves only even racks and a new cluster. The plan is instead a local search from the present layout. Its costs, in order, are conflicts, homes on a host,
primaries that a host gains when one rack is lost, and data that moves.

| Search | Outcome |
| --- | --- |
| Move one home, or exchange two | No conflicts, and even counts. But among three racks of two it stopped with a host that gained 2 primaries, where 1 was possible. |
| Also pass homes round a ring of hosts | The fair share in all five shapes of the test. |

An even spread costs moves. Among 48 hosts in 6 racks, 132 mirrors share their primary's rack, but 168 move. The other 60 lie on just four hosts of each next rack, and the first of those would double its primaries.

## Which racks are refused

Rules about sizes would be a second statement of what `status` has to work out anyway. So one function says which losses are fatal, and a layout is refused if any would be.
It counts slots for the worst order in which segments could ask for stand-ins. That is exact for three racks and cautious for more: 3, 1, 1, 1 is refused, though a perfect assignment exists.

## A moved copy was appointed while it was empty

The first version relied on `MoveHome` as it was, and passed every test. But a copy without a role fetches only what precedes the segment's epoch. On a cluster that had never failed over, that is nothing.
So the new home counted as caught up, and replaced a whole mirror after two seconds. Nothing could be lost, since the old folder is kept, but had the primary then died, the segment would have waited for a whole backfill.

Having such a copy follow commits would need a third party to each prepare. Instead the leader begins a new epoch with the same members, which moves the mark, and repeats that until a round takes under 5 s.
The first try at this never ended: the log refused the new epoch, because its two members shared a rack. The simulation found that.

## Losing each of six racks

`bench/robustness/lose_racks.py` at db0c91a7, once for each kind, on a virtual machine with 32 cores of an AMD EPYC. It had 48 hosts of 4 segments, TLS, 20 million events, 40 analysts, and the clients of `promises`. The aim was 15 s.

| Rack | Had the leader | Switch fails: no reads, s | No commits, s | Most primaries on a host | Killed: no reads, s | No commits, s | Most primaries on a host |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | yes | 1.8 | 3.5 | 5 | 2.1 | 5.3 | 5 |
| 1 | yes | 2.0 | 4.2 | 6 | 2.0 | 6.9 | 5 |
| 2 | yes | 3.7 | 7.0 | 6 | 3.4 | 5.7 | 6 |
| 3 | no | 2.4 | 5.6 | 5 | 1.3 | 4.6 | 7 |
| 4 | no | 2.4 | 7.2 | 6 | 1.4 | 3.5 | 5 |
| 5 | no | 2.3 | 6.2 | 6 | 1.0 | 4.7 | 6 |

The close's 5,919 answers were right, and the record of 825 commits and 919 reads broke no promise. No host ran more than 10 copies. The peaks were 134 MiB for a coordinator and 79 MiB for a segment.

The plan gives a host at most 5 primaries, and the first loss of each run did. Later ones gave up to 7. The next loss begins as soon as the cluster is healthy, which does not wait for primaries to switch back.
A third run, at 1cfc0fd0 with each rack paused, counted them beforehand too. The fullest host went from 4 to 5 twice, stayed at 5 twice, and went from 5 to 6 twice. Reads stopped for 1.4 to 2.2 s and commits for 2.4 to 4.2 s, and its 3,721 answers were right.

Two changes to the timeouts were made together with the rest, and were not measured alone: a silent rack counts as one late host, and a new leader gives up on its predecessor's whole rack as early as on its host.

## Checking it

| Command | Checks |
| --- | --- |
| `cargo test --workspace --test simulation racks::` | The protocol, with racks lost, told and retired from amid random faults |
| `cargo test --workspace --test cluster racks::` | The commands, on real processes under writers |
| `python bench/robustness/faults --racks` | Every fault of the repertoire on a cluster in racks, and racks that are killed, paused or cut off |
| `python bench/robustness/lose_racks.py` | 48 hosts in 6 racks lose each in turn during the close |

The last gave these times, in one run of each kind, on a release build.
The 48 hosts were network namespaces of one machine with 32 cores, with 192 segments, TLS, 20 million events and 40 analysts.
No answer was wrong, no commit was lost, and no host ran more than 10 copies.

| Each of 6 racks in turn | Without reads | Without commits |
| --- | --- | --- |
| loses its switch's uplink | 1.8 to 3.7 s | 3.5 to 7.2 s |
| is killed (`--how killed`) | 1.0 to 3.4 s | 3.5 to 6.9 s |
| freezes (`--how paused`) | 1.4 to 2.2 s | 2.4 to 4.2 s |

Those segments were tiny. On [separate machines](runs/before-0.4.0.md#losing-a-rack) of two cores, with a hundred times the data, commits stopped for
4 to 6 s. [Rebuilding](../docs/growth.md#rebuilding-a-copy) says how long real ones take to have a whole second copy again.

Among 48 hosts of 4 segments, each host has 8 copies. Without one rack it has at most 10 in six racks, and 12 in three.
Telling such a cluster its six racks moves 168 of the 192 mirrors.
