# A load's assistants, and what the cached close lost

## The problem

With long columns, loads took up to 1.75 times as long as at 7e1e6aaf, and the cached close on `kestrel` ran at 0.88 of its rate.
These are of a quiet VM of 32 threads, release builds, 100 million events on eight segments, and 15 decks. Answers were not checked. The newer build is f35fde16 with small changes, and has no assistants.

| `kestrel` | Loading the events, s | Its processor time, s | Queries an hour | MB stored |
| --- | --- | --- | --- | ---: |
| 7e1e6aaf | 3.1; 3.0 | 28; 23 | 302,272; 310,983 | 1,786 |
| Newer | 5.4; 4.9 | 41; 40 | 249,266; 261,532 | 1,767 |
| Newer, with `time_order` off | 3.9 | 29 | 265,337 | 1,762 |

The events of `scattered` took 7.8 s and 14.5 s, or 89 and 122 processor seconds.

## The cached close

Thousands of samples in those runs, by module:

| | All | Joins | Copying and `memmove` | Aggregates | Decoding | The rest of a scan | The kernel |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 7e1e6aaf | 49.0 | 5.1 | 4.7 | 5.0 | 4.0 | 1.0 | 4.9 |
| Newer | 57.6 | 7.0 | 6.4 | 5.7 | 5.1 | 1.3 | 5.2 |
| With `time_order` off | 55.1 | 6.9 | 6.0 | 5.2 | 4.6 | 1.3 | 5.2 |

We had suspected cascades and the bookkeeping of reading ahead. Together they are a tenth of the loss. The order of time is three tenths, and joins and copying most of the rest.

`kestrel` was never meant to be sorted. Its rows come in short ascending runs of their key, so the key's zones were wide enough already for the trial to find little harm.
Now a column that rises in one row of 32, and eight times as often as it falls, keeps the rows as they are, unless sorting narrows the zones of time eightfold.
A window of few blocks cannot gain so much, and is held to less, so wide rows are still sorted.
At 12.5 million events a segment the files then take 387 MB in place of 415. At 3.75 million they take 529 MB in place of 510.

## Loads

A load kept about one processor busy for each segment.

1. The first guess was that a segment's workers queued for the lock of its file. So gathering a block's rows, encoding its columns of a fixed width, and finishing a full file became tasks that a worker runs outside the lock (9128478a).
   That gained nothing: the table above has it.
2. A timeline of the threads showed why. A pipeline that writes has one worker, to keep the rows in order. That worker made the rows, sorted them, encoded them and waited for each flush.
3. It now starts three assistants, which run those tasks and write the blocks in their order. Half of the next window may fill while the last is written.

| Not built | Why |
| --- | --- |
| Several workers, each with its own window | Each would see a quarter of a day's rows, so deltas would take two more bits, and zones would be wider. |
| A task for each column of a block | It would share out text too, but a task would be 30 µs, which is about what waking a thread takes. |

Text, the counts of distinct values and the key indexes are still done in turns, and a window is sorted by the worker, now by radix.

**What the assistants gain has not been measured.** The only machine at hand had a load average of 200 to 300. One load of 25 million events on two segments took 8.4 s there before, and 10.0 s after,
or 7.5 and 10.4 processor seconds. Switching threads was 5% of the second's profile. The cached close has not been measured again either.
