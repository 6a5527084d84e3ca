# A promotion repeated a bounded sequence's values, and overflowed a narrow column

- **Found by** an independent test.
- **How it showed.** An invoice number was given out twice, and a `numeric(8)` column took no more rows.
- **Cause.** A sequence skipped a sixteenth of the values that it had left, however few those were, and whatever column took them.
- **Fix.** Only values count that fit every column whose default names the sequence. A skip is at least 2^25. A sequence without room for two of those is set to its end, and `promote` names it, unless no commit was lost.
- **Test.** The reproduction of this name.
- **Cost.** After an unplanned promotion every `smallserial` and other short sequence needs a `setval`.
- **Left.** Lost commits that took more than the skip, which is 33 million values or more. No rule can exclude that unless `nextval` waits for the archive: the follower sees the same archive whether the first site then took one value or all. A lease of values that is archived ahead would be such a wait, once the archive is away for long enough.
