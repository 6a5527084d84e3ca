# A spilling LEFT JOIN on OR with a volatile condition lost left rows

Found by an independent test of queries. Of 1.5 million left rows over a third were missing, and others came out both matched and padded.

- **Cause.** The join by arms tests its condition once to make pairs and again to find unmatched rows.
- **Fix.** It is used only if the condition has no `Variation` ([Hazards](../hazards.md)). Otherwise the build side is joined a chunk at a time, which tests each pair once.
- **Test.** The reproduction of this name, and `a_spilled_outer_join_on_either_key_and_by_chance_gives_each_row_once`.
- **Cost.** Such a join reads its probe side once for each chunk. Each chunk is still indexed by arm.
