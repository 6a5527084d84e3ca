# Two hundred queries of daily partitions failed for their plans' memory

**How it showed.** Two fifths of 200 joins of four tables with 3,653 partitions got 53200. An independent test found it.

**Cause.** A query is planned before it is admitted, and keeps its plans while it is queued. A session's refusal was final.

**Fix.** A statement that is refused while it is bound or planned drops what it was making, and [waits](../work-before-admission.md) for other sessions' running statements.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Such a statement is planned twice or more. A refusal while its text is read or parsed is still final.
