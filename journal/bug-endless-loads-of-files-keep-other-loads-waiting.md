# Endless loads of files kept other loads waiting

- **Seen:** On segments of 96 MiB, 24 queries of an external table slept for minutes, and a COPY of one row waited until they ended. Queries of tables went on, and a cancel ended either.
- **Cause:** Loads share half of the long queries' memory. One from a client gives way, but one of files keeps its memory until it ends, and [is not recalled](bug-misjudged-queries-fill-the-short-lane.md).
- **Fix:** A load has one of three origins: a client, files that COPY names, or an external table. While none of its origin runs, one may start beyond that half, in memory that is free.
  It passes no older load or long query whose turn it is, and none waits behind it.
- **Cost:** Loads can hold up to two minimums more than their half, which long queries then lack. `Demand` has one more advisory field, so a standby's loads gain only from cluster version 3.
- **What remains:** [Loads of one origin still wait for each other](bug-endless-loads-keep-others-of-their-kind-waiting.md).
- **Test:** The reproduction of this name, `loads_that_fill_their_lane_leave_one_place_to_each_other_origin` and `a_load_beyond_the_share_neither_starves_a_long_query_nor_holds_one_up`.
