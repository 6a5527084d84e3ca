# Suspicions about routines that showed no bug

- **A volatile subquery in a recursive term runs once.** A scalar subquery that mentions no outer column does so in PostgreSQL too, and one that mentions the round's row runs for each. PostgreSQL runs a FROM item such as `(SELECT random())` again in each round under a nested loop, and once if it keeps the item's rows for a hash join. So the count follows from its plan. Rule 1 asks for one value for each row of the level where the call is written, which has one row.
- **A SQL function that calls another on an expression which is also a key of a ROLLUP.** PostgreSQL inlines the outer one, and then takes the inner argument for that key. Ledgerline computes the function of its argument, as written.
