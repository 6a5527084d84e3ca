# A rollback could be answered before the leader had heard of it

- **Seen:** Only as a planted bug, which no test caught. A client on a standby would be told of its rollback while the leader still held its locks.
- **Cause:** A standby tells the leader by renewing its link, and that nearly always wins the race with the client's next statement.
- **Fix:** None was needed. `Session::await_rollback` already waited for the leader's word, for at most a second.
- **Test:** The reproduction of this name, which holds the renewals back.
- **Cost:** None.
