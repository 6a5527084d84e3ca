# DROP PUBLICATION lost the backlog

- **Found by** an independent test.
- **How it showed.** The last changes of a table that had moved to another publication never arrived. So it was for any change of publications while disabled.
- **Cause.** The new list was taken up at the old position.
- **Fix.** Every change of publications takes over at a stored position. A table that leaves keeps its backlog, and one that has a gap is copied anew.
- **Test.** The reproduction of this name.
- **Cost.** At version 6 the statement waits, or is refused.
