# REFRESH added a remade table's rows to the old ones

- **Found by** an independent test.
- **How it showed.** The table held both generations.
- **Cause.** A new id was listed as a new table, though its target had been filled.
- **Fix.** The subscription remembers the tables that it has filled, and stops until such a one is empty.
- **Test.** The reproduction of this name.
- **Cost.** At version 6, every copy after the first needs an empty table.
