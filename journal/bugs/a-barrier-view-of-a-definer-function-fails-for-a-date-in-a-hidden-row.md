# A barrier view of a definer function fails for a date in a hidden row

- **Found by** an independent test of the fix.
- **How it shows.** A SECURITY DEFINER function filters an external table. Under DMY its caller gets 22008 beside a hidden `12/25/1980`, and her rows beside `12/05/1980`.
- **Cause.** `Binder::read_external` looks for a barrier only among the views of the function's own statement.
- **Considered.** Treat every such function as a barrier. That was not built: it would also refuse day-first files to the callers of functions that hide nothing, such as one that loads a table. A function with `SET DateStyle` does not go by its caller's.
- **Fix.** That after all, but only where the caller may not read the table and has changed the order of day and month. No rule tells a function that hides nothing.
- **Test.** The reproduction of this name.
