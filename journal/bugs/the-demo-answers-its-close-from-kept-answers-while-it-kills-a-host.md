# The demo answered its close from kept answers while it killed a host

**How it showed.** The second close took 1 to 5 ms a query, and would have printed the same if failover were broken. An independent test found it.

**Cause.** The demo's sessions left reuse on.

**Fix.** They turn it off, as every measurement of the close does.

**Test.** The reproduction of this name. **Cost.** None.
