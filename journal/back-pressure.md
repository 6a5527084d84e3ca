# Holding writers back

## The problem

Eight writers that each put a row in 20 partitions got 53200 on segments of 64 MiB after 237 commits, with no old snapshot. With an idle snapshot, larger segments filled before it was released.

There were two causes. The program's own pages had come to 37 to 40 MiB, because the kernel maps neighbours with each page and never unmaps one. And each file stays in memory
through compaction, the horizon, the undo log's next chunk and a tidy, which came to about 7 s, at about 2 KB of resident memory a file.

## What was tried

| Change | Result |
| --- | --- |
| Giving the code's pages back, once | 37 MiB became 28, and 49 became 32 in a test build. `MADV_RANDOM` and `MADV_NOHUGEPAGE` added nothing. |
| Giving them back at every look | No error, but the process sat at its cap: the guard measured just after each purge, and so never saw the code. It is now done once a second, and only above half of the cap. |
| Making the statement wait on its segment (landed in 2d6df937) | Every writer stalled for the full 20 s. A waiting statement keeps its snapshot, so the horizon could not pass the very compaction that it waited for. |
| Waiting in the session, after the commit, with the horizon, the chunk and the tidy four to eight times as frequent meanwhile | 6,007 commits beside an idle snapshot with no error, in five runs of five. |

Those runs took 104 to 108 s, so at 64 MiB such writers get about 1,100 files a second. The allowance is a third of what the cap leaves over 58 MiB: 2 MiB there, and 66 MiB at the default cap.
