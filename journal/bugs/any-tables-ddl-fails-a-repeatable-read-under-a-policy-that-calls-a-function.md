# Any table's DDL failed a REPEATABLE READ under a policy that calls a function

- **Found by** a review of the fix.
- **How it showed.** The reader got 40001 once another table was truncated. No release had this.
- **Cause.** Every call in a policy was taken for a new right.
- **Fix.** It counts only if some role or grant has changed since the snapshot.
- **Tests.** The reproduction of this name.
- **Cost.** Anyone's grant beside such DDL still gave 40001, until [the function's body was searched](a-strangers-grant-and-a-truncate-fail-a-repeatable-read-under-a-policy.md).
