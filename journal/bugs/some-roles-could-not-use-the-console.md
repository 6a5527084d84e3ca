# Some roles could not use the console

- **Found by** an independent test of the console.
- **How it showed.** A role with a colon in its name could not log in. One with CONNECTION LIMIT 1 could not open a query, and added a failed log-in to the audit every 2 s.
- **Cause.** HTTP's Basic scheme ends the name at the first colon. The page sent two requests at once, and each is a session.
- **Fix.** A header says how many colons the name has. The page's requests take turns, and each is answered only when its session has ended.
- **Tests.** `a_name_may_have_a_colon` and `one_connection_is_enough` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** None.
