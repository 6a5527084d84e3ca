# A parameter that was cast to text lost its leading zeros

- **Found by** an independent test of clients.
- **How it showed.** `$1::text` beside `$1::int` stored '007' as '7'.
- **Cause.** Text was taken for the want of a type, so any other won.
- **Fix.** The [first use decides](a-parameter-that-is-used-twice-takes-a-later-uses-type-and-loses-its-time.md), whatever its type. IS NULL is no use, so `$1 IS NULL OR id = $1` goes on working.
- **Tests.** The reproduction of this name.
- **Cost.** A statement that first uses a parameter as text and then as a number needs a cast, as in PostgreSQL.
