# FOR UPDATE of a view asks for the wrong grant

- **Seen:** An independent review. It needed the user's UPDATE on the view's tables. PostgreSQL wants hers on the view, and its owner's on the tables.
- **Cause:** The scans of the finished plan were checked, and they know nothing of views.
- **Fix:** The binder notes each relation that it reads and by whose right, and asks that role for UPDATE.
- **Test:** `rights::every_statement_needs_the_grants_that_it_does_in_postgresql`.
- **Cost:** UPDATE on a table no longer allows locking it through a view that the role may only read.
