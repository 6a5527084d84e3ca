# A TRUNCATE in the backlog stopped a subscription

- **Found by** an independent test.
- **How it showed.** It gave 0A000, since a table that awaited its copy referred to the truncated one.
- **Cause.** TRUNCATE refuses any table that one outside its list refers to.
- **Fix.** Such a table is emptied by DELETE, and the key is checked at the commit. Truncates also wait for the set, so that a run of them is one.
- **Test.** The reproduction of this name.
- **Cost.** That DELETE reads the table.
