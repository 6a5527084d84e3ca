# A budget for disks

## The problem

Six hosts had disks of 300 MiB, two thirds full, and `status` said that they would survive any host's loss. One was lost. Its stand-ins filled their disks, and a disk under 64 MiB
counted as failed, so those hosts lost their roles too and further stand-ins filled further disks. Loads failed even after the host was back, since no stand-in is dropped until two members are whole.
A cluster that was grown because it was full [never got its room back](bugs/a-cluster-that-grows-because-it-is-full-never-gets-its-room-back.md) either.

Three things were missing. The leader knew nothing of room. All data files shared one floor, so a load could take what compaction needed. And a full disk was taken for a failed one.

[A later round](room-counts-once-it-is-free.md) changed when history gives way, and how shared files count.

## The design

- Each write has a *claim*, which sets how much it must leave free (`model::disk_space`). The copy enforces that, whatever the leader believes.
- Copies report their disks, and the leader promises each disk's room in turn (`DiskBudget`). A copy that does not fit is told to fetch no old file. That is the advice which a drain already gave, so the commit protocol is unchanged.
- Only a disk that is too full for its logs counts as failed. One that is full for loads gives up its roles only if it is the exception.

## The options

Only those in bold were built, so the others have reasons and no figures.

| Question | Option | Verdict |
| --- | --- | --- |
| A stand-in that does not fit | Appoint none | A commit needs two copies, so writes would stop. |
| | Fill it as far as it goes | That was the bug. Part of a copy cannot be promoted, and it takes the room of loads. |
| | Delete what it has fetched, once it no longer fits | After a second failure those may be the last copies of some files. |
| | **Keep it, for new writes only** | Older rows have one live copy until the host returns. `would_not_survive` says so beforehand. |
| History | Count it as used | It fills a disk up to its margin by design, so no stand-in would ever fit. |
| | Shed it all before the rebuild | A host that is back in five minutes would have cost days of history. |
| | **Count it as room, and shed it just ahead of the files** | The figure is an upper bound, since named snapshots share those files. So the fill also pauses while the disk is really short. |
| How a mirror knows a compaction's file | A bit in the file's number, as for temporary tables | It halves the numbers that a process can give out. |
| | **A field in the offer, and the write set itself** | An older build ignores it, and keeps its one floor. |
| One full disk | Never move its roles | One failure would need an operator. |
| | Always move them | On a full cluster, the stand-ins take the room of added hosts. |
| | **Move them if most hosts could take the copy, and nothing is being spread** | |

## Wrong guesses

- **A stand-in first left a fiftieth of the disk.** On a terabyte with 15 GB free, a segment of 10 MB would then never have been rebuilt. What is written during a rebuild goes with the segment's size, so it now leaves an eighth of that.
- **A reserve seemed enough for VACUUM.** On full disks of 150 MiB it rewrote about 14 MiB, sat at 32 MiB free for 15 s, and gave 53100. Its own statement's snapshot kept every file that it had replaced. It now drops that.
- **The reproduction of growth passed at once**, in 39 s, but its new hosts had large disks. With disks of the same size, 4 to 5 hosts and 4 to 6 were both stuck after 100 s.
  A step of the mover had grown until its sort spilled, and was retried at that size. It is now cut to a quarter after each 53100.
- **A returning copy could not free its old files.** It removed garbage only at the end of the latest heartbeat, which a copy without a role never reaches while commits go on. It now follows an earlier heartbeat.
- **A manifest was first fetched with a compaction's claim.** An independent review held a snapshot over a DELETE on full disks, and compaction took them from 57 MiB free to 32.
  A host that returned then could not fetch a manifest, and had no role until the snapshot ended. A manifest is a log, and now goes down to 24 MiB.
  To stop compaction at half of the reserve was rejected: a disk that something else had taken below that could never be emptied.
- **Spills first stopped where loads do**, so a full cluster refused every query that spilled. Each process may now borrow half of the reserve.
  With compaction's floor instead, several large spills could have made history give way.
- **The tests took three refused loads for full disks**, and one of them then failed by chance: its VACUUM had room after all. The files that a merge replaces stay for some seconds.
  In eight runs the first refusal came after 112 to 134 loads, and with under 115 the whole table can be rewritten. They now load until the table has a size that cannot be.

## Figures

Single runs of a debug build, on a machine that other work had oversubscribed.

| Case | Before | After |
| --- | --- | --- |
| Six disks of 300 MiB with 98 free, and a host lost for 95 s | Loads failed, and went on failing after its return | 19 of 19 loads, and healthy after its return |
| The same with 189 free | Rebuilt | Rebuilt within 7 s |
| A host lost under the fault rig's clients, with every disk 90% full | Not run | No reads for 0.8 to 1.9 s, no commits for 2.4 to 3.1 s, and whole within 3 s of its return |
| Each of four hosts lost in turn during the close (`--rows 2000000 --decks 25`), every disk padded to 90% | Not run | No answer wrong or failed. No commits for 2.7 to 3.6 s, and whole in 3 to 11 s. |
| Four full hosts of two segments, grown to six of the same size | Not run | `rebalance` took 14 s, and loads fitted again |

## What it costs, and what is left

- Loads lose the reserve: 48 MiB and a thousandth of each disk.
- History goes in coarse steps. To rebuild two segments of 42 MiB, with 150 MiB free on disks of 400, a cluster gave up nearly all of its 650 MiB of unnamed history.
- `retire` does not check beforehand that the rows fit.
- A file is rewritten whole. The reserve holds one of ordinary rows on a disk of 480 MiB, and one of the widest rows from about 150 GiB.
- A snapshot that is held, or named, keeps what compaction has replaced. Compaction can then use up the reserve, until that snapshot goes.
- Hosts that share a disk, as under `up`, are each promised all of its room. Their fills stop as it falls, so only `would_not_survive` is misled.
- The leader does not know the disk of a host that has no copy, and takes it to be empty until the first one reports.
