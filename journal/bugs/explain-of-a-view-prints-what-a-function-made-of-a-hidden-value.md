# Explain of a view prints what a function made of a hidden value

- **Seen:** An independent review. For a view with `WHERE n < f((SELECT salary FROM staff))`, EXPLAIN printed `n < 987654` to a role that
  could not read `staff`. The message of a call that had failed was printed likewise. PostgreSQL prints `f($0)`.
- **Cause:** A call whose arguments need no row is made first, and its result is a constant of the plan.
- **Fix:** If such a call has a subquery in its arguments, and a view has read what the role may not, EXPLAIN leaves out the plan's
  expressions. Masking the one constant would not do, since folding carries it into others.
- **Test:** `rights::explain_does_not_print_what_a_function_made_of_a_hidden_value`.
- **Cost:** Such a role sees only nodes, estimates and measurements for that query.
