# REFRESH read its own view as empty

- **How it showed.** A materialized view that read itself through a SQL function lost its rows.
- **Cause.** The query was bound after the storage had been replaced.
- **Fix.** It is bound in the catalog from before. A volatile function may read the view too.
- **Tests.** `bugs/transactions/refresh-reads-its-own-view-as-empty.py`; `sql/scripts/what_a_write_sees.sql`.
- **Cost.** None.
