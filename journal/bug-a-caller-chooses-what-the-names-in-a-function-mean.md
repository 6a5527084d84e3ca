# A caller chose what the names in another role's function meant

- **Seen:** By an independent review. A SECURITY DEFINER function had `WHERE l.t = t`, and relied on the role's `plpgsql.variable_conflict = use_variable`. The role set `use_column`,
  the condition became true, and she got a hidden value. PostgreSQL lets only a superuser set it. And a session went on setting `ledgerline.*` by `set_config` after `NOSUPERUSER`.
- **Cause:** It was taken for a user's own setting, as any name with a dot is. `set_config` asked `is_superuser`, which is as of when the role was taken.
- **Fix:** Only a superuser sets it, by any route. `set_config` asks the catalog, as `SET` does.
- **Test:** `rights::a_caller_cannot_choose_what_the_names_in_a_function_mean`, `rights::a_dismissed_superusers_session_cannot_set_what_only_superusers_may`.
- **Cost:** Other roles get 42501, as in PostgreSQL. `#variable_conflict` in a body is open to all.
