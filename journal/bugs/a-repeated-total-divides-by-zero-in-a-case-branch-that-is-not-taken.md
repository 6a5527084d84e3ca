# A repeated total divided by zero in a CASE branch that is not taken

**How it showed.** A report gave NULL once, and 22012 on every later run. An independent test found it.

**Cause.** One kept group went into the query as a VALUES of one row. The planner took that for one that the user wrote, whose `0 / 0` PostgreSQL would compute while it plans.

**Fix.** Kept groups are [taken out](../reusing-work.md#groups-are-taken-out), so every query that runs has its plain plan.

**Test.** The reproduction of this name. **Cost.** That page has it.
