# Coordinators from a live backup discard the last confirmed commit

- **Found by** an independent test.
- **How it showed.** The three logs were copied, a row was committed, every host was killed at once, and the copies were put back. No alarm came, and the row was gone, in 12 trials of 12.
- **Cause.** A commit of rows reached the witnesses only with their next regular call. A copy that had only prepared it took it for abandoned.
- **Fix.** Such a commit waits until one of two chosen hosts has written it. The host flushes first, unless it has flushed in the last half second. The old log then raises the alarm, which names the transaction, and no copy is touched.
- **Left.** A power cut with a backup that is under half a second older than the commit, or both hosts down, slow or restored too.
- **Rejected.** A flush for every commit, which closes the first of those, and adds a third flush in series to each. And doubting every prepared transaction after a full restart: every power cut under load leaves some, and nothing tells them from this one.
- **Test.** The reproduction of this name.
- **Cost.** One more round trip for each commit of rows, and at most two flushes a second on each of those hosts.
