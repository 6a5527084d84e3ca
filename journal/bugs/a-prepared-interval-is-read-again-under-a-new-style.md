# A prepared interval was read again under a new style

- **Found by** an independent test of routines.
- **How it showed.** `interval '-1 2:03:04'` in a prepared statement changed its value after `SET intervalstyle = sql_standard`.
- **Cause.** Only dates and times were read as of PREPARE.
- **Fix.** So are intervals.
- **Tests.** The reproduction of this name.
- **Cost.** None.
