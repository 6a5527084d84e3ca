# Suspicions about writes that did not show

- **ON CONFLICT DO UPDATE ... WHERE beside a writer without locks.** Two transactions each updated one row and then about 4,500, so that one went on without locks. An upsert of one of its rows waited and went by the new value, as in PostgreSQL.
- **A MERGE whose transaction has locked the table, beside an open INSERT of its key.** It waited and updated the new row, as docs/locks.md says.
- **A temporary table captures a prepared statement.** A statement that was prepared on `t` reads a temporary `t` that is made later. So does PostgreSQL, for a session's first temporary table and after any ANALYZE of the old one.
  In between it keeps its cached plan, and so the old table. That follows from its cache, and is not copied.
- **A needless 23503.** DELETE of a parent fails while an open transaction has deleted its last child, and ADD FOREIGN KEY while one has inserted the missing parent. PostgreSQL waits.
  Each is the answer that the statement gets if it comes first, and a foreign key makes nobody wait. docs/keys.md now says so.
