# Rows that an INSERT returned to a WITH query lost their positions

- **Seen:** The fuzzer's seed 28200007, in an independent review. `WITH added AS (INSERT … VALUES … RETURNING id) SELECT array_agg(id) FROM added` gave the ids in any order. So did a series or an array.
- **Cause:** Only the [order](../written-order.md) of a sort passed through an INSERT, and only the client was given that of a list.
- **Fix:** Every order passes through an INSERT. With ON CONFLICT the rows are numbered anyway, and are now sorted by that number inside WITH too.
- **Test:** `returned_positions.sql`.
- **Cost:** A sort of the rows that an upsert returns inside WITH, if they have an order.
