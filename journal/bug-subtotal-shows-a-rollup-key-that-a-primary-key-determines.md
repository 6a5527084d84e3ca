# A subtotal shows a ROLLUP key that a primary key determines (open)

**Shows.** Under `GROUP BY id, ROLLUP (name::text)`, with `name` a `varchar`, `lower(name)` has a value in the subtotals, where PostgreSQL has NULL.

**Cause.** A `varchar` is taken as `text` without a cast, so the binder cannot tell the `name` inside `lower` from a bare one, as PostgreSQL can.

**What was tried.** It came with the fix that lets a primary key determine columns in grouping sets. Before that, `lower(name)` was right and a bare `name` was wrongly NULL,
so going back would only swap it for the commoner case. The cure is to keep that cast until the keys have been matched.

**Test.** `wrong/subtotal-shows-a-rollup-key-that-a-primary-key-determines.sql`, an expected failure.
