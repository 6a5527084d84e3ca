# A call in a missing schema blamed the function

**How it showed.** Once the syntax fuzzer compared SQLSTATEs, two of 60,000 statements such as `t.a(1)` gave 42883 where PostgreSQL gives 3F000.

**Cause and fix.** The binder never looked for the schema. It now does, once no function has been found.

**Test.** The end of `which_error_comes_first.sql`.
