# pg_dump left out foreign keys

- **How it showed.** They were gone after a restore.
- **Cause.** pg_dump looks for them only where `relhastriggers` is true.
- **Fix.** It is true at both ends of a foreign key. The definition now keeps NOT VALID, and the columns of SET NULL or SET DEFAULT.
- **Tests.** `bugs/definitions/dump-leaves-out-foreign-keys.py`; `sql/scripts/hints.sql`.
- **Cost.** None.
