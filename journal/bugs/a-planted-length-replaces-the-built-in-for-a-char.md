# A planted `length` replaced the built-in one for a `char(n)`

- **Seen:** By an independent review. A role that may create in `public` made `length(char)`, and a superuser's `length(code)` ran it as him. PostgreSQL runs its own.
- **Cause:** The built-in call is bound as one of a `text`, so hers seemed the closer match. PostgreSQL declares `length`, `char_length` and `character_length` for `char`, and `int4` for `"char"`.
- **Fix:** Those four count as declared for that type. They were found by planting each of PostgreSQL's signatures over 24 common types, in about 5,000 calls.
- **Test:** `rights::a_planted_function_does_not_replace_a_built_in_of_the_same_types`.
- **Cost:** None.
