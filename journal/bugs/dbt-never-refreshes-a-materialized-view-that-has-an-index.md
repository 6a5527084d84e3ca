# dbt never refreshed a materialized view that had an index

- **Found by** an independent test of clients.
- **How it showed.** `dbt run` said OK, and the view kept its first rows.
- **Cause.** Every index was listed under the method `bloom`. dbt took that for a change of the model, and made the index anew instead of refreshing.
- **Fix.** An index is listed under the method that it was declared with, `btree` by default. Another method is kept from version 5.
- **Tests.** The reproduction of this name, and a model with two indexes in `sql/drivers/with_dbt.py`.
- **Cost.** `pg_indexes` and `\d` no longer say `bloom`.
