# A job that keeps truncating held up every first copy

- **Found by** an independent test.
- **How it showed.** The state stayed `retrying`.
- **Cause.** Each snapshot fell within one of the job's transactions, so the table's file had always changed.
- **Fix.** The TRUNCATE in the stream stands in for that table's copy.
- **Test.** The reproduction of this name.
- **Cost.** None.
