# A cursor over a deep recursive UNION ran out of memory

- **Found by** the work on [recursions on demand](../recursions-on-demand.md), which left this case.
- **How it showed.** A cursor over a window of a UNION of over 1,000 rounds gave 53200 after 16 MiB, though the recursion ends. Release 0.3.0 gave all rows.
- **Cause.** Such a cursor goes over to the interpreter, which cannot spill.
- **Fix.** The rows that the interpreter sends are fingerprinted, as for a result that may be resumed. If it runs out of memory, the plan runs to its end, and those rows are taken out of its result.
  The 53200 stands if the recursion plainly has no end, if the plan does not repeat the rows, or if too many were sent to keep the order of the rest.
- **Test.** The reproduction of this name.
- **Cost.** A UNION that has no end, but not plainly so, now waits at that point until it is cancelled, as it did in 0.3.0 from its first row. An error in a later row comes at that point too.
