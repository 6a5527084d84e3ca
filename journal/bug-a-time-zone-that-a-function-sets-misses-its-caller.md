# A time zone that a function sets misses its caller

This is open.

- **How it shows.** After a function has run `SET timezone` or `set_config`, the rest of the calling statement still converts and shows times in the old zone. The next statement has the new one.
- **Cause.** A statement has one context for all its expressions, which is put back when a call returns.
- **Why it is not mended.** The statement is bound again after the call. With the new zone, its literals and whatever stands to the left of the call would be read wrongly instead.
  It would take a context for each part of the statement, which was not tried.
- **Test.** The reproduction, which is expected to fail.
