# A time was described without its precision

Found by an independent test of clients. A `timestamp(3)` column had the modifier -1.

- **Cause.** `Field::described_modifier` left out the digits of a second.
- **Fix.** It gives them.
- **Test.** The reproduction of this name.
- **Cost.** A prepared statement goes stale when its column's precision changes, as in PostgreSQL.
