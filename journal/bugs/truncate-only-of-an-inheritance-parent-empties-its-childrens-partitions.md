# TRUNCATE ONLY of a parent emptied its children

- **Found by** an independent test.
- **How it showed.** They were partitions here, and inheritance children at the publisher.
- **Cause.** Listing refused two tables with one target, but not a table and its partition.
- **Fix.** Listing refuses those too. If they come to be so later, a change that removes rows stops the subscription.
- **Test.** The reproduction of this name.
- **Cost.** Such a layout must be detached.
