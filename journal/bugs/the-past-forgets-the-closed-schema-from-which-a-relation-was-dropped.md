# The past forgot the closed schema from which a relation was dropped

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** A role read a materialized view that had been moved to a closed schema and dropped, and a table once an open schema had the closed one's name.
- **Cause:** The timeline kept a last name only for UNDROP.
- **Fix:** From cluster version 5 it keeps the id of every dropped relation's schema.
- **Test:** `bugs/past/the-past-forgets-the-closed-schema-from-which-a-relation-was-dropped.py`, and `cluster/undo/gate.rs`.
- **Cost:** A new field. Drops below version 5 go by the name as before, since coordinators of two builds must reach the same state.
