# A call that no row needed made a LIMIT read every row

- **Found by** an independent test of the fixes of routines.
- **How it showed.** A query with a LIMIT, or a cursor, first computed all of its rows if an untaken branch had a call that sends a notice. No release had this.
- **Cause.** The probe ran to its end, though the statement would have stopped early.
- **Fix.** A probe that may compute more than its statement [has a time limit](../unneeded-calls.md).
- **Test.** The reproduction of this name.
- **Cost.** If the probe runs out of time, the notices are sent. A slow call beside such a probe may be begun several times.
