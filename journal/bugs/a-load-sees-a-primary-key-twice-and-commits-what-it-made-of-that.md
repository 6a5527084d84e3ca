# A load saw a primary key twice, and committed what it made of that

- **Found by** an independent test of writes and loads.
- **How it showed.** It moved its rows from a keyed staging table to a ledger, along with another's row of the same key.
- **Cause.** That of [the lost children](a-load-that-takes-back-its-own-row-cascades-to-anothers-children.md).
- **Fix.** The same.
- **Test.** The reproduction of this name.
- **Cost.** The same.
