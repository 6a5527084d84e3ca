# A new sequence started again when others were advanced beside it

- **Found by** an independent check of a record of requests against the promises.
- **How it showed.** Sessions created tables with a serial column, and inserted in the same transaction. Of 4,140 such sequences 12 gave 1 twice, and 138 of 2,730 beside 2,000 older ones.
- **Cause.** `Counters::tidy` forgot an idle count if a catalog had no position for it, but that catalog had been read before the count fell idle. The next tidy took the position for an orphan, and removed it.
- **Fix.** It first notes which counts are idle, and then reads the catalog, all under the lock that keeps them idle.
- **Test.** The reproduction of this name.
- **Cost.** None.
