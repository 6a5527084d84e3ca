# After segment 0 was rebuilt, later drops could not be undone

- **Found by** an independent test.
- **How it showed.** UNDROP, FOR SYSTEM_TIME and `purge_history` gave 72000 for a week, also for what happened after the rebuild.
- **Cause.** The timeline's pages lie on segment 0, and are not archived. The log went on listing them, so no new one was written.
- **Fix.** Before the segment comes back, the log gives the pages up and raises the floor. DDL then waits for one attempt at a first page. Without that wait, a DROP in the first quarter of a second still could not be undone, as a run of the test showed. The wait serves restores too.
- **Test.** The reproduction of this name.
- **Cost.** The other segments' unnamed history goes too. It could not be read without its definitions. Needs cluster version 7.
- **Left.** A page that is damaged on both copies of a segment that stays up is not given up.
