# A definer's search path led a portal astray

- **Seen:** An independent review had a superuser bind a portal and then call another role's SECURITY DEFINER function, which fetched from it. The owner's function of the same name as one that the portal calls ran as the superuser. And an INSERT that was bound before `SET search_path` and executed after it wrote to the other schema's table.
- **Cause:** Such a portal got the role of its Bind but the function's search path. Only queries kept the search path of their Bind for their own names.
- **Fix:** It gets the search path of its Bind together with the role. A write looks its names up by that path wherever it is begun. Its rights are checked at Execute, as in PostgreSQL.
- **Test:** `a_portal_that_a_definer_begins_has_the_role_and_the_search_path_of_its_bind`, and `every_exchange_goes_as_it_does_with_postgresql`.
- **Cost:** None.
