# Endless loads of files keep other loads waiting

- **Seen:** On segments of 96 MiB, 24 queries of an external table slept for minutes, and a COPY of one row waited until they ended. Queries of tables go on, and a cancel ends either.
- **Cause:** Loads share half of the long queries' memory. One from a client gives way, but one of files keeps its memory until it ends, and [is not recalled](misjudged-queries-fill-the-short-lane.md).
- **Fix:** A query that reads files and inserts nothing is no load. It takes a place among the long queries, and can be recalled.
  And a load whose role and shape differ from those that are running may go beyond the loads' half, by an eighth of the pool. A role's first query can borrow as much from the short lane, so it loses nothing.
- **Left:** A true load is never recalled, since its age does not tell an endless one from the night's honest one. Endless ones of many shapes can still fill the lane, [but for another role's first](one-roles-endless-loads-keep-another-roles-load-waiting.md).
- **What failed:** One load of each other origin (a client, files, an external table) was let run beyond that half, in free memory. The reproduction passed, but an independent review found that queries then waited instead.
  On segments of 96 MiB, two long COPYs, one of files and one from a client, kept a join of two tables waiting that had taken 0.2 s. Beside the endless queries, one long COPY stopped UPDATE and CREATE TABLE AS too.
  One COPY takes over a quarter of the lane there, so no smaller allowance would admit it. It was undone.
- **Test:** The reproduction of this name.
