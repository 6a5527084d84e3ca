# Room counts once it is free

## The problem

Independent tests erased a week of undo with a temporary table and a spill, and with failed loads under a savepoint. Others showed that [the budget](disk-budget.md) counted
files that share their bytes as room, in history, in compaction and in rebuilds. Each copy had been guessing from how full its disk was.

## The rules

- History gives way only to a lasting write that was refused, or to a rebuild, and only if that makes the room.
- Bytes are free when their last link goes.
- Only a step that frees more than it writes may use the reserve.

## The options

Only those in bold were built, so the others have reasons and no figures.

| Question | Option | Verdict |
| --- | --- | --- |
| The margin that history left free | Keep it, for lasting writes | A temporary table could take the margin, and then any modest load cost history. Spills are nameless files of other processes, so their share cannot be subtracted. |
| | **Drop it** | History may crowd out temporary tables and large spills. That is an error which the operator can cure, and lost history cannot be cured. |
| How a refused write reaches the other copies on its disk | They see that the disk is full | That was the bug. |
| | Through the leader | Two heartbeats and a review take about as long as a mirror may stall. |
| | **A notice in each copy's folder, locked while it lives** | It needs no room once it exists. Copies of other hosts, or under another `--disk` of one device, do not see it, and shed only for their own writes. |
| Whether shedding makes the room | Shed a chunk, and look again | It gives up everything for a write that cannot fit, or while a reader holds the files. |
| | **Count links by inode first** | It also gives the leader its figure. |
| Which files have the same bytes | Length and checksum | Among 100,000 files of one length, two probably share a CRC-32. They only decide which transfers take turns. |
| | Let `origin` name the first file | A follower finds its files by `origin`, and a repair wants the nearest relative. |
| | **A second field, for the first of the line** | It survives the archive, so restores share too. |
| A VACUUM on a full disk, whose old files go to history | Go straight into the reserve | The disk would stay at 32 MiB, with no room for spills, until a load asked. |
| | **Ask history at the floor of merges first** | |
| An UPDATE beside a mirror that cannot be filled | **Move rows instead of patching** | Built, and taken out. A tenth of 14 million rows were updated with about 101 MiB free. Of twelve later loads four failed, and they left 56, 84 and 63 MiB. |
| | **Let the mirror skip the bases that its manifest names** | It is not whole either way, and the patch itself is on both copies. One of the twelve failed, and they left 68, 72 and 67 MiB. Each is one run. |

## What is left

- An open snapshot still lets compaction use up the reserve, since a copy cannot tell it from one that is about to end.
- A refused write no longer waits 2 s in any case. Near the floor, a load can fail in the seconds before a merge's old files reach history.
- `retire` does not check beforehand that the rows fit.
- A load that can never fit sheds all history before it fails, since each of its pieces does fit.
