# A time zone that a function sets misses its caller

This is open.

- **How it shows.** After a function has run `SET timezone` or `set_config`, the rest of the calling statement still converts and shows times in the old zone. The next statement has the new one.
- **Cause.** A statement has one context for all its expressions, which is put back when a call returns.
- **What failed.** Two changes were compared with PostgreSQL on 72 statements, of which 19 are wrong today and 36 are refused. One kept the new zone as soon as the call returned.
  The other bound the statement in the old zone, and only ran it in the new. Each mended the same 15, and broke five that are right today, such as `SELECT extract(hour FROM moment), go_east()`.
  Calls are made before the rest of the statement, so what stands to their left got the new zone too. Quoted literals did as well, since they are read when the statement runs. Both were undone.
- **What is left to try.** A context for each part of the statement, which would change the plans that are sent. Using the new zone only to show the result would mend a part, and was not tried.
- **Test.** The reproduction, which is expected to fail.
