# Suspicions about writes that did not show

- **ON CONFLICT DO UPDATE ... WHERE beside a writer without locks.** Two transactions each updated one row and then about 4,500, so that one went on without locks. An upsert of one of its rows waited and went by the new value, as in PostgreSQL.
- **A MERGE whose transaction has locked the table, beside an open INSERT of its key.** It waited and updated the new row, as docs/locks.md says.
