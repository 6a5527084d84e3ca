# A RAISE of admin_shutdown in an early call ends the session

This is open.

- **How it shows.** An independent review found what [the fix](a-raise-of-admin-shutdown-ends-the-session.md) leaves: a RAISE of 57P01 still ends the session if its function is called in a LIMIT,
  in the default of an added column, or reads a table and stands in a query's select list.
- **Likely cause.** Such a call is made before the rest of the statement, and its error comes back without the context that `take_raised_shutdown` asks for.
- **What is left to try.** Dropping that condition, which was not tried.
- **Test.** The reproduction, which is expected to fail.
