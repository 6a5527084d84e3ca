# `promote` fenced a sound site for a follower that had lost a segment

- **Found by** an independent test of the operator's tools.
- **How it showed.** With the first site idle, it said that nothing was lost. One site was then read-only, and the other lacked a third of its rows.
- **Cause.** Neither a catch-up without rows nor the promotion's commit needs a segment.
- **Fix.** Before it writes the fence it asks for a route to each segment, unless the loss is accepted.
- **Test.** The reproduction of this name.
- **Cost.** It waits up to 15 s for a failover.
