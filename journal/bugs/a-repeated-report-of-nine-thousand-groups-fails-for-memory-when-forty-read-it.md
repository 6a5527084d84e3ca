# A repeated report of 9,000 groups failed for memory when forty read it

**How it showed.** About half of forty readers got 53200, where all passed with reuse off. An independent test found it.

**Cause.** The kept groups, under 1 MiB as a batch, were pasted into each reader's tree as 117,000 literals, which took 20 MiB a session once planned. That last step had no way back to the query as written.

**Fix.** Kept groups are [taken out](../reusing-work.md#groups-are-taken-out), so every query that runs has its plain plan.

**Test.** The reproduction of this name. **Cost.** That page has it.
