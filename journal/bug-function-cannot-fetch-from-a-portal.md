# A function cannot fetch from a portal (open)

**Shows.** `EXECUTE 'FETCH p'` in PL/pgSQL gives 34000 if Bind made `p`. It works if DECLARE did.

**Cause.** The connection keeps the portals, and [shares them only with the client's own statements](bug-portals-and-cursors-share-no-names.md).

**Still open.** An independent review found it, and no fix has been tried. A function's FETCH is known only once it runs, so the session would have to keep the portals, or be lent them for each statement.

**Test.** `promise/function-cannot-fetch-from-a-portal.py`, an expected failure.
