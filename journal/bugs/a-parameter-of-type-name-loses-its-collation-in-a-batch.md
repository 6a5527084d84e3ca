# A `name` parameter lost its collation in a batch

- **Found by** an independent test.
- **How it showed.** `upper` changed letters that it leaves alone in a single statement.
- **Cause.** Only a constant of that type had "C", and in a keyed feed a parameter is a column.
- **Fix.** That column has it too.
- **Test.** The reproduction of this name.
- **Cost.** None.
