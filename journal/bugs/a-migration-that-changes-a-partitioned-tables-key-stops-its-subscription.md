# A migration that changes a partitioned table's key stops its subscription

- **Found by** an independent test.
- **How it shows.** A backfill of two partitions, a new primary key and an update, in one transaction, stopped the subscription for good. It goes on if the backfill touches only the partition that is updated afterwards.
- **Cause.** `Relations` keeps the description of a partition from before the new key, and `as_sent` takes the columns that the old and the new key have in common, which name many rows.
- **Still open**, and new since 0.5.0. It has no test yet.
