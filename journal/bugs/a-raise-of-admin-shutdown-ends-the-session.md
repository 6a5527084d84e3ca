# A RAISE of admin_shutdown ended the session

- **How it showed.** `RAISE SQLSTATE '57P01'` that no handler caught closed the client's connection, and rolled its transaction back.
- **Cause.** That code is how a drain, `pg_terminate_backend` and a lost advisory lock tell the conversation to end.
- **Fix.** A session remembers the hashes of such RAISEs across its statements, since a cursor's calls outlive theirs. An error that comes out of a routine and matches one is an ordinary error, once.
- **Why a hash will do.** A [termination](a-handler-takes-a-termination-for-a-raise.md) is never mistaken. Another real one is only if a RAISE that never reached the client has used its very words.
  Each real cause lasts, so the session then ends at its next statement.
- **Test.** The reproduction.
- **Cost.** None.
