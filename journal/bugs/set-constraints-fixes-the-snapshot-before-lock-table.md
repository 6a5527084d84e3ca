# SET CONSTRAINTS fixed the snapshot before LOCK TABLE

- **Found by** an independent test of clients.
- **How it showed.** A REPEATABLE READ transaction's first query missed a row that was committed before its LOCK TABLE.
- **Cause.** Every bound statement but LOCK TABLE counted as the first query.
- **Fix.** SET CONSTRAINTS does not either. PostgreSQL's other exceptions, such as SET and FETCH, take no view here.
- **Tests.** The reproduction of this name.
- **Cost.** None.
