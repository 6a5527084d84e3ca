# A function did not wait for the drop of its schema

**How it showed.** In the isolation spec `ddl-dependency-locking`, CREATE FUNCTION went past an open DROP SCHEMA, whose COMMIT then failed with 2BP01. That is neither PostgreSQL's outcome nor an error to retry.

**Cause.** A table or view locks its schema, and a function did not.

**Fix.** Making, replacing or moving a function takes the same lock. **Cost:** the two now wait for each other, as in PostgreSQL 15.19.

**Test.** `definitions::a_function_and_the_drop_of_its_schema_wait_for_each_other`.
