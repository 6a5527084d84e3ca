# Writes in rounds

## The problem

A lost host cost COPY one round, and any other write all of its work. On 48 machines, one host's flushes took 1 to 3 s during the INSERT of 20 billion events.
It lost its roles, all 192 segments began again, and the first attempt's files filled the disks to 92% until the commit.
The aim: a write of a minute whose host dies at 80% takes at most 1.35 times as long, and 1.2 times the disk. [protocol.md](../docs/protocol.md) has the argument, under 18.

The limit is 1 + (2 s to notice + the round that is lost) / 60, if the survivors are no slower. With 4 hosts of 2 segments, two survivors get a third primary each,
so what is left takes 1.5 times as long: 0.8 + 0.03 + 1.5 × (0.2 + 0 to 0.11), or 1.13 to 1.30.

## Options

Only the last was built. The others lost by reasoning.

| Design | Verdict |
| --- | --- |
| Keep the survivors' work, and redo the lost segment's | Its mirror repeats 80% alone, so the client waits as long. After a motion, every sender must repeat its scan too. |
| A job for each round, as COPY has | The shortest argument, but each round builds its joins again. |
| A job for each slice of a key's hashes | It suits any plan, but each slice scans everything, and patches every file again. |
| **The [rounds of a checkpoint](keeping-finished-work.md), each handed over as a statement** | Joins stay built. Positions, digests and the forced tests exist already, and the commit protocol does not change. |

The checkpoint sits above the gather of a write's count, or of its RETURNING rows, and keeps those too. An attempt takes 200 statement numbers.
Every segment hands over every round, even an empty one, so that one set of numbers describes them all.

| Driver | Divided | Why |
| --- | --- | --- |
| A scan or a split series, if nothing is deleted | by the clock: 6 s, or a sixth of the time so far | A round leaves a short file in each partition, so rounds stretch with the partitions touched, as COPY's do. |
| The scan of the table that an UPDATE or DELETE changes | between files, in about twelfths | Rounds do not see each other, so two must not patch one file. The work comes after the scan has stopped, so no clock can end it. |
| The joined rows of a MERGE | into twelve slices as they are spooled: by the target's file, or else by a hash of the row | A right join is linear in neither input. MERGE spools its rows anyway. |

A round is not handed over until some segment has changed 1,000 rows, if its rows are to be named. Otherwise a long scan that changes three rows would lock its table.

The first form waited up to a second for the mirrors between rounds. Now the agreement that they have a round runs during the next one, and a slow mirror only delays the keeping.

## An abandoned attempt's files

A file's name has no statement number, so each copy notes that as files are written or offered. The coordinator sends `Abandon` to every copy when an attempt fails, is cancelled or does not count,
and the next tidying removes the files. The segments cannot infer this from later stamps, since the rounds of a COPY overlap and a portal has an older view.

Three traps were found by reading. A bundle's file would have been noted under the statement that happened to bundle, and gone with it. A mirror that heard first would have fetched and removed the same files for ever.
And a `MirrorWork` call that names a removed file would have been repeated until the mirror was taken for stalled.

## Slow flushes

While a copy has lately received a load's files and has nothing prepared, slow flushes count only after 15 s. So does a mirror's slowness over a round.
**A disk that holds up a commit still loses its roles after 2.5 s**, because commits must resume within five. That now costs the write a round.

## Measured

    bench/robustness/lost_writes.py --cores-per-host 2 --times 1000 --faults none,kill

Four hosts of two segments and two cores each, with TLS and disks in memory, in the tests' build. There were 8 million rows, and a costly expression made the write long,
so **a MERGE's join is a smaller part here than it usually is**: in a plain MERGE it was about a fifth of the time, and a failure repeats it. Each figure is one run.

| Killed at 80% | No fault | With the kill | Time | Disk |
| --- | ---: | ---: | ---: | ---: |
| INSERT ... SELECT, redistributed | 63.7 s | 84.4 s | **1.32** | 1.00 |
| CREATE TABLE AS from a series (`--times 900`) | 55.8 s | 67.7 s | **1.21** | 1.01 |
| MERGE that deletes, updates and inserts (`--times 900`) | 54.6 s | 65.8 s | **1.21** | 1.00 |
| The same with `--round-milliseconds 1000` | 57.3 s | 77.9 s | **1.36** | 1.00 |
| The same without rounds (`--times 1000`) | 61.4 s | 144.5 s | 2.35 | 1.00 |

The time depends on how far into a round the kill comes. The disk is the peak of the write's data files on the living hosts, without temporary files.
The last row shows what freeing an abandoned attempt's files gives by itself.

With `--seed 1`, each kind of write met two kills of the first leader's host, a cut, a pause and six seconds of flushes that took 2 s. All 15 tables were right, though three of the writes had ended before their fault. No slow disk caused a second attempt.

Without faults, a plain MERGE of 6 million rows that was forced into about eight rounds in 3 s took 10% more processor time. Slicing was an eighth of that, and training a vocabulary for each further file a third.
With the first form and rounds of 150 ms, writes of half a second took 1.05 to 1.2 times as long for INSERT, and 1.26 for MERGE. A plain write of a minute did not fit the disk, so its overhead is not measured.

**A wrong guess:** a write that deletes was first divided only if it was expected to take 0.6 s a segment. The MERGE above was put at 0.4 s, took a minute, and 2.35 times as long with a kill. The limit is now a read's 0.2 s.

## What starts over

- A volatile write, so one that fills a serial column. A later attempt is given the earlier ones' sequence values, and would repeat those of the kept rounds.
  It would be enough to stop that, and to require only the build sides to be deterministic.
- The result of a grouping, sort, window, LIMIT, UNION, right join or external table. A checkpoint or a mirrored stage beneath it is still kept.
- ON CONFLICT, and a change to referenced keys, which find their recorded rows by one statement number.
- A write whose estimate is far too low, and one that the session runs again for a lock.

Rounds also cut a [sorted load](sorted-loads.md) into more runs, and the rows that a MERGE inserts go to the slices by hash, so each round's files span all their times. Neither cost was measured.

## How it is checked

`force_checkpoints` divides every write that it can, and interrupts it after a second round that has been handed over but not kept. The scripts and the fuzzer run under it.
`write_attempts.rs` gives attempts up at random on the real executors, with slow mirrors, and catches two planted bugs. It drives a scan only.
The store refuses two rounds that delete from one file. The simulation of the protocol is unchanged, since there a round is a statement.
