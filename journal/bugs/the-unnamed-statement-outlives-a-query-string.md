# The unnamed statement outlived a query string

Found by an independent test of clients. It could be bound after a simple query, where PostgreSQL gives 26000.

- **Cause.** Only the next Parse removed it.
- **Fix.** A simple query removes it first.
- **Test.** The reproduction of this name.
- **Cost.** A client that relied on it must parse again, as it must with PostgreSQL.
