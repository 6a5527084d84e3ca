# A CASE in a left join to an ordered view does not guard its subquery

- **Found by** the fuzzer. It is open.
- **How it shows.** CASE does not guard a failing value that a lateral or left join passes to an ordered subquery or view.
- **Cause.** To keep the right side's order, the left rows are sorted by all that it reads, so every row computes the guarded value.
- **Left to try.** Tell the left rows apart by their numbers alone.
- **Test.** The reproduction of this name.
