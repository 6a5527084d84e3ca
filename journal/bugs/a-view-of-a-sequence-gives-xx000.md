# A view of a sequence gives xx000

**How it showed.** CREATE VIEW over a sequence gave XX000.

**Cause.** A sequence's columns are not in the catalog, so they got no references.

**Fix.** They are kept by name, which never changes.

**Tests.** `crates/cli/tests/bugs/definitions/a-view-of-a-sequence-gives-xx000.py`.

**Cost.** None.
