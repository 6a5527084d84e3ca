# The interconnect

## The problem

A redistribution over 192 segments has 192 x 192 streams. Buffers for each stream would be 12 MB a motion at Flink's
defaults, with forty queries of a dozen motions each to fit in 256 MiB. A slow reader must not hold up other queries on
the same socket. And a stream that stops must never look like one that ended.

## Options

These were weighed by reasoning; only the third was built.

| Option | For | Against |
| --- | --- | --- |
| gRPC (tonic), a stream for each motion and peer | Exists; has flow control | Its windows are for each stream and each connection. The first grows with the square of the cluster, and the second lets one stalled query block the rest. |
| Write every motion to disk, and fetch it afterwards | No deadlock, easy retries | Every short query pays for files; LIMIT cannot stop a producer. |
| Frames on a shared socket, with credit for each *motion* | Memory is one budget a motion at any width | About 1,000 lines of our own. |

With the framing there, calls cost 200 lines more, so Raft, heartbeats and log shipping use it too, each kind of traffic
on its own connection.

## Credit

Asking before every message would add a round trip to each short query. A standing window for each stream would be a
few kilobytes at 192 segments, too small for a batch. So each receiver splits its budget: half is standing allowances,
which carry small results at once, and half is a pool from which a sender asks for room. A sender never waits for its
allowance to be refilled, so refills can be lazy. A stream that keeps asking is [lent a larger one](the-least-to-move.md#credit-and-backlogs).

The budget is 1 MiB. On the close, 512 KiB gave 148,900 queries an hour and 2 MiB gave 163,000, in single runs whose
noise is about as large ([admission.md](admission.md)).

## What went wrong

- **A merge can starve.** An ordered gather waits for one sender while the pool is full of the others' rows. The inbox
  now grants one batch past the pool to the sender that is waited for.
- **Two workers' requests could pass each other.** Grants are matched to requests by order. At first this looked
  harmless, since both are granted in the end; but the pool is released by size, so it leaked, and a later large
  request would have waited for ever. Found by reading, before it was seen. Requests now leave from one queue for each stream.
- **A sender that had found no rows could not be told to stop**, because answers go back along the connection that
  brought rows. It now says hello first.
- **An end can be lost after its sender has finished.** Acknowledging every end would double a wide motion's messages.
  Instead a site that has waited two seconds asks the other whether it is still at work, which costs nothing when all is
  well. Only progress rests on that clock: an answer is complete only when every sender's row count has been met.
