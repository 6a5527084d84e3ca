# A handler took a termination for a RAISE

- **How it showed.** An independent review had a call that no row needed raise 57P01 in the very words of `pg_terminate_backend`, and then terminated the session.
  A handler caught that, and the statement succeeded before the session ended.
- **Cause.** Only an error's code and message told that a RAISE had made it.
- **Fix.** Once a session is terminated, no error is taken for a RAISE by its words.
- **Test.** The reproduction.
- **Cost.** None.
