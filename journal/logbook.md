# The history and the audit

## The problem

The last 64 queries were kept in a coordinator's memory, and nothing recorded who had logged in, defined or granted. The record must outlast a coordinator's host, be bounded, and cost queries next to nothing.

## The options

Only the last was built.

| Where it lies | Judgement |
| --- | --- |
| A table | Scans would be pruned and parallel. But each batch is a commit on every segment, which the archive, undo and compaction all pay for. A read-only follower could record nothing, nor a cluster with a segment down. |
| The Raft log | A definition and its record would commit together. But that state is in memory and in every snapshot, so it could keep only a tail. |
| **Files on the coordinators** | No commit and no segment is involved. A definition needs a step of its own before its commit. |

A file has one writer and only grows, so its copies differ only in length. One step, "list your lengths, and give me what I lack", serves new entries, an old disk, an empty one and damage.

A definition is flushed on two coordinators before its commit, and its outcome follows. Recording it only afterwards would save that wait, but a crash could then leave a grant with no record.
If its own coordinator's flush fails, it is rolled back. At first it went on with a warning, because a full disk must not forbid DROP TABLE, but so a grant could go unrecorded. A reserve of 1 MiB now serves the DROP.

At first all roles shared their files, and any could push out the rest. Three cures were weighed, and only the last was built.

| Cure | Judgement |
| --- | --- |
| A fixed quota for each role | It wastes the book where one role does all the work, and a log-in or a denial cannot be refused for being over it. |
| Rescue the quiet roles' entries from a file that is removed | Copies would no longer be prefixes of each other, and each fetched frame would have to be decoded to be counted. |
| **Files of its own for each role, and the largest role loses its oldest** | Copying stays as it is. It costs a flush a second for each active role, and a reader merges more streams. |

`pg_stat_statements` adds up the history when it is read. Counters of its own would be quicker to read, but would need a second way to be stored and copied.

## Measured

All figures are of an unoptimised build on a busy machine, so the times are upper bounds. The close was not run with and without the logbook.

| | |
| --- | --- |
| Processor time of all three coordinators for a statement that does nothing, with its parsing, recording and copying | 0.1 ms |
| A look-up by key with its plan, on the disk | 32 bytes, over 8,000 of them |
| 25,200 statements of 15 KB of random text, sent to all three coordinators | The last 22,840 are kept, in 256 MiB on each. The audit loses nothing. |
| Counting those | 1.4 s, and the same after a restart |

## What failed

A reader first held a whole chunk of each writer, and reserved nothing. A hundred readers of that full book, half of them summing it, took their coordinator to 970 MiB of its 1,024, and no sum ended within 40 s.
A reader now holds one frame of each writer and reserves it, and two sum at a time. With those three changes together, the peak is 259 MiB, and 37 of the 50 sums end within 25 s.

## Finer points

- An entry counts for the role that logged in. A role that is no superuser counts as one with all the roles that it has made, dropped or not, so that it cannot
  displace others by making roles.
  Within such a family, the role that has the most loses its entries. Failed log-ins and dropped roles count as one in the same way, and so do all entries from
  before cluster version 5.
- A coordinator that is moved or retired hands its own entries over before it is stopped.
- The reserve of 1 MiB is filled only while 2 MiB stay free, so that it does not take a disk's last room.
- A grant on a column is recorded as `public.pay (salary) {bob=r/owner}`.
