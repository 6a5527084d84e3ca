# A swap of names mixed two first copies

- **Found by** an independent test.
- **How it showed.** Each table got the other's rows.
- **Cause.** Names were read as of the snapshot, and resolved by the latest catalog.
- **Fix.** The names of schemas, tables and columns are compared once the locks are held, and after each table. A difference begins the copy anew.
- **Test.** The reproduction of this name.
- **Cost.** One query for each table.
