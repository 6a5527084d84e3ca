# Misjudged queries filled the short lane

- **Seen:** 300 joins of six small tables, each estimated as short, slept for minutes. About 270 were admitted, and every other query of a table then waited until they ended.
- **Cause:** A query that overstays left the short lane only while the long lane had memory for it. No reserve helps, since a misjudged query looks like a short one when it arrives.
- **Fix:** A query that has waited a second for memory [recalls](../../crates/admission/src/recall.rs) those that have run 64 times their estimate: all in the short lane, and in the long lane those beyond half of it.
  One whose segments have finished gives up its promise and goes on. One that can start again unseen does so, as a long query. Any other stays, until the lane has started nothing for a minute,
  or for 5 s if such queries hold most of the pool. Then the youngest is stopped as by a failover. Meanwhile every second start in the short lane goes to the query that is least like the others that wait.
- **Found by an independent review:** The second of two long reports with poor estimates could be stopped, with 40001, for one query that waited a minute. The long lane now forces only if it has more misjudged queries than places.
  And a look-up that the crowd had slowed to a second was recalled with it, and queued behind all of it. A short query that is like no other is now spared for 10 s.
- **Tests:** The reproduction of this name, `sharing/misjudged-queries-that-cannot-start-again-stop-the-others.py`, and those in `recall.rs`.
  The first gives the look-up 10 s, of which it takes under 4. With six such clusters on one busy core it took 10 to 12, for want of a processor. The limit stays.
- **Cost:** Two calls to the leader, from cluster version 3. Below it nothing is recalled. A recalled query loses its work, so in the long lane it is spared until the wait is a sixteenth of its age.
  A misjudged statement that has had an effect, or has sent rows that cannot be resumed, can fail with 40001 where it would have kept everyone waiting.
- **Not chosen:** Letting a recalled query go on without a promise. Hundreds that really use their minimums would then be let in together, and cancel each other.
