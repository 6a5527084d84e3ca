# Dropping a hidden relation showed its past again

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** A role read the past of a table that was dropped from a closed schema, and of a materialized view that was remade over a masking view.
- **Cause:** The gate did not know a dropped table's last schema. It compared two queries' terms, in which relations are only positions.
- **Fix:** It takes the last schema from the timeline. It compares the relations that both queries read, and their queries in turn.
- **Test:** `bugs/past/dropping-a-hidden-relation-shows-its-past-again.py`.
- **Cost:** The timeline keeps that schema only by name, and only for tables, so a view that was moved and then dropped is not covered.
