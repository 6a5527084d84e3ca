# A default that draws with its owner's rights drew one value for all rows

- **Found by** the fix of other such defaults.
- **How it showed.** All rows of a statement got the row at one random OFFSET. The function could not be inlined, the INSERT also called one that may write, or over 100 rows of VALUES said DEFAULT.
- **Cause.** The session made the call once, before the statement.
- **Fix.** The session notes whether such a call had a volatile count. If so, its result is shared with no other call, so each written DEFAULT has its own. The plan gives it to one row, and fails with 0A000 at a second.
  Over 100 DEFAULTs in a column are bound as one, above their VALUES, which gives each row its own draw if the function can be inlined.
- **Why a refusal.** For those cases a wrong answer has only become an error. A call for each row has no session in which to run a query. The same call in a select list is refused already.
- **Also.** `INSERT ... SELECT 1` gave 0A000 if a default had to be computed on the coordinator, since its only row was sent to a segment.
- **Test.** The reproduction of this name. It was a script that asked for PostgreSQL's answer, and so was stricter for that one statement. It now also accepts the refusal where that is documented, and asks for the answer in other cases.
- **Cost.** A statement whose default is drawn by the session is not run again after a failover, unless it inserts one row of VALUES.
