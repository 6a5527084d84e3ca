# A key with a generated column changed the wrong row

- **Found by** an independent test.
- **How it showed.** An insert and a delete of two rows cancelled out.
- **Cause.** PostgreSQL 15 to 17 send only the rest of the key, which was taken to be unique.
- **Fix.** Listing refuses such a table. For any identity, one that a set brings and then names is checked to be new here.
- **Test.** The reproduction of this name.
- **Cost.** One more query for a batch in which rows come and go, or are inserted and updated in a table without a key.
