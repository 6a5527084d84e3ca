# JDBC rounded amounts to a column's old scale

- **Found by** an independent test of clients.
- **How it showed.** A prepared SELECT read 1.2345 as 1.23 after the column was widened.
- **Cause.** A result was compared with its description by names and oids, and not by modifiers.
- **Fix.** A described length, precision or scale must still hold, and a computed value such as a sum is [described with none](a-new-prepared-statement-with-a-computed-amount-is-refused-as-stale.md). Otherwise the statement is stale, and [the driver prepares it again](drivers-never-prepare-again-once-a-table-has-a-new-column.md).
- **Tests.** The reproduction of this name, and `staleStatements` in `sql/drivers/Jdbc.java`.
- **Cost.** Inside a transaction, such a statement now fails once with 0A000, as in PostgreSQL.
