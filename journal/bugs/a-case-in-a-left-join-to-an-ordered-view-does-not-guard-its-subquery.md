# A CASE in a left join to an ordered view did not guard its subquery

- **Found by** the fuzzer.
- **How it showed.** 22012 came from a subquery behind a CASE, whose value a lateral or left join passes to an ordered subquery or view.
- **Cause.** To keep the right side's order, the left rows were sorted by all that it reads, so every row computed the guarded value.
- **Fix.** The result of a subquery that can fail is no such key. The rows' numbers tell them apart.
- **Test.** The regression of this name.
- **Cost.** If the right side reads nothing else, the left rows are numbered on one segment.
