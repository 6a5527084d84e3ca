# A new leader inherits grants as they were given

Three transactions that commit without a fault got 40001 in an election. Each time the new leader did not know something, and assumed a conflict.

**Claims.** They were asked for afresh, in case two conflicted. Two can: a mark is granted beside excused holders, and a coordinator may release a lock just after it
was asked, which the old leader then gives to one that is asked later. Neither harms, and rolling back the second could hit the rightful holder. Recording the
excused holders would have mended only the first case. So claims are installed without judging.

**Turns to commit.** A second prepare looks for no conflict, so whoever had a turn must keep it.

| Option | Verdict |
| --- | --- |
| Record only exclusive turns, and give shared ones to all other committers if nobody claims one | No extra round trip for most commits. But a stale exclusive claim would leave a prepared transaction without its turn. |
| The session takes every turn as an ordinary lock | Chosen. One more round trip beside a commit's several flushes. Not timed. |

**Removed keys.** Only marks tell a new holder of a key from an update of the old one.

| Option | Verdict |
| --- | --- |
| Take "forgotten" for "not removed" | A reference could pass to another row unnoticed. |
| Compare with history | A key that one transaction deletes and stores again is never absent. |
| Log the last commit that removed any key of a table | One unrelated DELETE brings the false 40001 back. |
| Log the marks, up to 1,000 for each key, and otherwise "all" | Chosen. The leader answers with the earlier of its own bound and the log's, so other tables' marks no longer crowd these out either. |
