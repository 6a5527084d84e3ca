# A sequence took bounds that exclude its value

- **How it showed.** ALTER SEQUENCE accepted them, where PostgreSQL gives 22023. So did an identity column's SET MAXVALUE, and a change to a narrower type.
- **Cause.** The binder sees only the catalog, and the value is in the leader's counter.
- **Fix.** The value is checked as it passes to the new definition's counter. Any change that narrows the bounds now makes such a counter.
- **Tests.** The reproduction; `scripts/sequence_bounds.sql`.
- **Cost.** An ALTER TABLE that narrows an identity's bounds keeps INSERT out for its whole length, since the count must stand still.
