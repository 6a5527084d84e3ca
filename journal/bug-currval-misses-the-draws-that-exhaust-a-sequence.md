# currval misses the draws that exhaust a sequence

This is open.

- **How it shows.** A statement that wants more values than are left fails with 2200H and uses up the rest, as in PostgreSQL. But `currval` and `lastval` still give what the session drew before it.
- **Cause.** A batch's values are drawn in one request, and the leader's answer is either all of them or an error.
- **Why it is not mended.** The session cannot tell from that error whether it took the last value or another session did, so the answer would have to change. That was not tried.
- **Test.** The reproduction, which is expected to fail.
