# A recursion went on past an error in a column that nothing reads

- **Found by** the work on [recursions on demand](../recursions-on-demand.md), which left this case.
- **How it showed.** With `1 / (n - 2)` in such a column, `LIMIT 6` gave six rows. PostgreSQL gives 22012.
- **Cause.** When the plan has failed the interpreter is tried, and it raises an error only when its value is used.
- **Fix.** A recursion raises the errors of each row that it makes.
- **Test.** The regression of this name.
- **Cost.** None.
