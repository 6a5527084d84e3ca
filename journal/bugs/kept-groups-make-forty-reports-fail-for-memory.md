# Kept groups made forty reports fail for memory

**How it showed.** A third of forty reports got 53200 once the report had been run twice. An independent test found it.

**Cause.** Each session planned the groups as a VALUES of literals, at 15 to 22 MiB, and a refusal there went to the client.

**Fix.** Kept groups are [taken out](../reusing-work.md#groups-are-taken-out), so every query that runs has its plain plan.

**Test.** The reproduction of this name. **Cost.** That page has it.
