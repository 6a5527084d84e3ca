# A RAISE of admin_shutdown ends the session

This is open.

- **How it shows.** `RAISE SQLSTATE '57P01'` that no handler catches closes the client's connection, and rolls its transaction back.
- **Cause.** That code is how a drain, `pg_terminate_backend` and a lost advisory lock tell the conversation to end.
- **Why it is not mended.** Only a hash of its message tells that a RAISE made an error, and a session that must end should not depend on that. No other mark was tried.
- **Test.** The reproduction, which is expected to fail.
