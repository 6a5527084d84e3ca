# A repeated query computed the huge group that its WHERE leaves out

**How it showed.** A query of a fraction of a second never ended from its second run on. An independent test found it.

**Cause.** The aggregate was cut out of the bound tree before any condition had been pushed down, and that was accepted whenever the estimates of the part and the whole were close. They are whenever the planner cannot tell what a condition drops.

**Fix.** Kept groups are [taken out](../reusing-work.md#groups-are-taken-out), so every query that runs has its plain plan.

**Test.** The reproduction of this name. **Cost.** That page has it.
