# Idle sessions kept their last function's program

**How it showed.** After 300 idle sessions had each called a function of 300 lines, every further call got 53200. An independent test found it.

**Cause.** A statement's programs went only when the session's next statement began.

**Fix.** They go when the session falls idle.

**Test.** The reproduction of this name, in a smaller form. **Cost.** None, since the next statement never used them. A cursor that calls a function parses it again after each idle time.
