# Bringing kept groups up to date took the coordinator past its cap

**How it showed.** Forty readers of a report of 100 flags took it over 1 GiB, against 150 MiB with reuse off. An independent test found it.

**Cause.** An update reserved eight times the size of the batch, in which a boolean takes one bit. It then held two values of 32 bytes or more for each, outside the guard.

**Fix.** Kept groups are [taken out](../reusing-work.md#groups-are-taken-out), so every query that runs has its plain plan.

**Test.** The reproduction of this name. **Cost.** That page has it.
