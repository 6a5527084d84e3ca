# A CALL that had committed said that it was rolled back

**How it showed.** A procedure that committed after each account lost its leader and gave 40001. The retry credited four accounts twice. An independent test of failover found it.

**Cause.** Only an export changed the code of a later error.

**Fix.** The session notes any commit that has written, until its CALL, DO or query string ends. After one, 40001 and 57P03 reach the client as 08007, unless RAISE made them. That includes a conflict under REPEATABLE READ, since 40001 promises that nothing was kept.
COPY with FILE_LOG keeps its codes, because running it again doubles nothing.

**Test.** The reproduction, and `own_commits::`.

**Cost.** None.
