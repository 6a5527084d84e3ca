# A caller chose what the names in another role's function meant

- **Seen:** By an independent review. A SECURITY DEFINER function had `WHERE l.t = t`, and relied on the role's `plpgsql.variable_conflict = use_variable`. The role set `use_column`,
  the condition became true, and she got a hidden value. PostgreSQL lets only a superuser set it.
- **Cause:** It was taken for a user's own setting, as any name with a dot is.
- **Fix:** Only a superuser sets it, by any route.
- **Test:** `rights::a_caller_cannot_choose_what_the_names_in_a_function_mean`.
- **Cost:** Other roles get 42501, as in PostgreSQL. `#variable_conflict` in a body is open to all.
