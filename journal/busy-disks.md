# A busy disk is not a failed one

## The problem

`cold.py BINARY scattered 30000000 --ratio 4 --iops 400 --decks 1 --threads 16` has no fault in it. It changed roles 646 times in 685 s,
ran statements again 1,554 times, and failed 28 queries of 100.

128 workers each had a read under way, and hints for up to 128 blocks besides. At 400 requests a second, each read queued for over a second.
The watch added those up as trouble. The mirror of the same segment read nothing, so it reported a disk that worked, and took over. Then it was the one that read.

## Options

| Option | Verdict |
| --- | --- |
| Raise the limits | A hung disk would be found later, and a slower disk would bring the storm back. |
| Only bound the depth of reads | It is done, [for other reasons](reading-ahead.md), and removes most of the cause. But spills, loads and other programs also queue. |
| Excuse a process whose own reads keep completing | Then the primary looks well, and its idle mirror, whose trial reads queue as long, looks ill. The storm changes direction. It is kept for file systems without counters. |
| Have the leader pool that word over a host | The report would have to keep slow apart from stuck, and so would the coordinators' own. |
| **Ask the device** | `/sys/dev/block/M:m/stat` counts completions for the whole host, and reading it touches no disk. |

Slow calls now add up only while the device completes under 50 requests a second. The age of a single call, and failures, count as they did. So a
hung disk is found in the same 10 s, even if another part of its device goes on working.

Slow flushes are not excused outright, since they hold up every commit. They still lose to another host's quick flushes, but only if that disk is busy too.
An idle disk proves nothing: it would be as slow with the same work.

## What it costs

A host whose disk another program saturates used to be relieved, and now is not. The counters do not say whose the requests are.

## Tests

`a-busy-disk-starts-a-storm-of-failovers` throttles a loop device to 150 requests a second. The earlier build made 3 changes of role and 24 restarts in its 45 s.
The random faults' disks are in memory, so their `every_disk_busy` can only delay each call.
