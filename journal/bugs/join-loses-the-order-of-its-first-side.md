# A join loses the order of its first side

**How it showed.** `SELECT ... FROM sorted_view JOIN lookup USING (k) LIMIT 5` gave any five rows. PostgreSQL gives the first five whenever it hashes the lookup table. An independent review found it.

**Cause.** An inner join was taken to have no order.

**Fix.** It keeps the written order of its first side, as a left join does.

**Cost.** A reader of such a join sorts it. The order of the second side is not kept, since a large table that is joined with a sorted view would then be sorted whole.

**Test.** `scripts/written_order.sql`.
