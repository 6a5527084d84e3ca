# A BEGIN that failed left an aborted block

Found by an independent test of clients. After `SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ` had failed, every statement got 25P02.

- **Cause.** BEGIN marked its transaction as a block before it checked the mode.
- **Fix.** It checks first.
- **Test.** The reproduction of this name.
- **Cost.** None.
