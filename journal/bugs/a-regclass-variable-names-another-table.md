# A regclass variable named another table

- **How it showed.** `EXECUTE format('DELETE FROM %s', victim)` emptied the wrong table if the function had its own `search_path`, with its owner's rights if it was
  `SECURITY DEFINER`. And a block that kept a table in a variable, swapped it for a new one by renames, and then dropped it by that variable, dropped the new one.
- **Cause.** A `regclass` carries its name beside its oid, since segments have no catalog. That name is right for one statement. Variables, arguments and results kept it for longer.
- **Fix.** A volatile routine's statements name such a variable anew when they bind it. Arguments are named anew as they enter a routine that may have its own path, and results as they leave
  one, or a volatile one. That goes for arrays and the fields of records, and for the kin of `regclass` other than `regtype`.
- **Why not in the binder alone.** A query keeps the catalog that it began with, so it would show a table that its call has just made as a number.
- **Found since.** An index was qualified whenever its table was hidden, which naming it anew brought to light. It now is only if its own name is hidden.
- **Test.** The reproduction.
- **Cost.** A look-up for each such value that a statement names, and a snapshot for a call that passes or returns one. An array is named whole, so a loop that subscripts one of 500 tables
  takes 1.8 s where it took 0.02 s; `FOREACH` does not slow.
