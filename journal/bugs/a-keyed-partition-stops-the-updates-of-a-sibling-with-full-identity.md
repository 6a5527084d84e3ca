# A keyed partition stops the updates of a sibling with full identity

- **Found by** an independent test.
- **How it shows.** After an insert into a partition with a primary key, an update in a sibling with REPLICA IDENTITY FULL stopped the subscription for good, though the whole old row was sent. Before that insert, such an update is applied.
- **Cause.** `as_sent` gives a root one identity for all the partitions that the stream has ever described. So the sibling's rows are found by the key, which is not unique there.
- **Still open**, and new since 0.5.0. The reproduction of this name is an expected failure.
