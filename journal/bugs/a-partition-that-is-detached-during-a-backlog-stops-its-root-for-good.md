# A partition that is detached during a backlog stops its root for good

- **Found by** an independent test.
- **How it shows.** The backlog had a change of a partition through its root. The partition was then detached, published by itself, and listed with `copy_data = false`. The subscription stopped with 42P01, and its hint has the tables truncated. One that has caught up before the DETACH goes on.
- **Cause.** `Membership::destination` takes the partition for followed also at the earlier transaction, and `Shape::partitions` never forgets it.
- **Still open**, and new since 0.5.0. It has no test yet.
