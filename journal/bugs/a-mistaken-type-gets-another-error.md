# A name mistaken for a type got another error than PostgreSQL's

- **Seen:** By the fuzzer of syntax, in 3 of 159,000 texts (seeds 92020606, 93103274 and 93109581). `t.a 'x'` and `t.a $1` both gave 42704, where PostgreSQL gives 3F000 and 42601.
- **Cause:** Types are looked up without the catalog, so a missing schema was not noticed. And the parser's library reads a name before a parameter as a cast.
- **Fix:** The binder names the missing schema. A name that is no type, before a parameter, is a syntax error. `date $1` works as it did, though PostgreSQL refuses it.
- **Test:** `scripts/mistaken_types.sql`.
- **Cost:** None. The fix at first took `1::"a.c"` for a name with a schema, and gave 3F000. That gives 42704 again, with a hint.
