# A crowd took what a forced query had freed

- **Seen:** By an independent review. Behind 50 endless [misjudged queries](misjudged-queries-fill-the-short-lane.md) that could not start again, on segments of 96 MiB, a medium query had not started after 100 s.
- **Cause:** After a minute one of them was forced to stop. But another of the crowd, which had come before the medium query, moved from the short lane into its memory, and the minute began again.
- **Fix:** Once a query in the long lane has been forced, nothing moves into that lane until the query for which that was done has started or gone. The same case is now answered after 63 to 66 s.
- **Test:** `what_a_forced_query_frees_goes_to_the_query_that_waited_and_not_to_the_crowd` in `recall.rs`.
- **Cost:** As many are then stopped, one after another, as it takes to make room. Six or fewer in the long lane are still never forced, so a query may wait for those to end.
