# ATTACH misdirects or drops a foreign key

**How it showed.** A foreign key to a staging table named other columns once that table was attached, so a dump was wrong, and a DELETE that should cascade went through. The table's own ON DELETE CASCADE vanished. `confkey` did not agree with `attnum`.

**Cause.** Only views followed the columns to their new numbers, and a partition has no foreign keys.

**Fix.** Foreign keys follow too, and `confkey` has the numbers that clients are shown. A table with an action that its new parent lacks is refused with 0A000.

**Tests.** `a_foreign_key_follows_the_columns_of_a_table_that_is_attached`, and `a_table_does_not_lose_a_referential_action_by_being_attached`.

**Cost.** That refusal. A table's own foreign key without an action is a hint, and is still dropped.
