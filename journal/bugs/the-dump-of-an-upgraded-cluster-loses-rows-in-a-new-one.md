# The dump of an upgraded cluster lost rows in a new one

- **Found by** an independent test of definitions and rights.
- **How it showed.** A table with `CHECK (x = lower(x))` and a row 'Ä' came back empty.
- **Cause.** The first database cannot be dropped, so the dump's `CREATE DATABASE ledgerline LOCALE 'C'` failed, and the rows met C.utf8.
- **Fix.** While that database is empty, the statement gives it the locale. Premises keep a concurrent CREATE TABLE from committing under the other.
- **Tests.** The reproduction of this name.
- **Cost.** Loading into a first database that already holds something still meets its locale. The error now says so.
