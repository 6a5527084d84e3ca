# A function could not fetch from a portal

- **Seen:** `EXECUTE 'FETCH p'` in PL/pgSQL gave 34000 if Bind had made `p`. Nor could a function close it, and it could declare a cursor of the same name.
- **Cause:** The connection kept the portals, and [shared them only with the client's own statements](portals-and-cursors-share-no-names.md).
- **Fix:** The session keeps them beside its cursors, so FETCH, CLOSE and DECLARE see both wherever they run. A portal that a SECURITY DEFINER function begins runs as the role that bound it, as a cursor does. (PostgreSQL runs both as the function's owner.)
- **Test:** The reproduction, and `every_exchange_goes_as_it_does_with_postgresql`.
- **Cost:** None.
