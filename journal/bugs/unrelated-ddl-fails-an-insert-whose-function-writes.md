# Unrelated DDL failed an INSERT whose function writes

- **How it showed.** Now and then a script got 0A000 for `INSERT INTO e (parent) VALUES (new_parent())`, while another script replaced a view.
- **Cause.** After a call that writes, the statement took the newest catalog, and was refused if any view, its table or any function of that name differed. Other sessions' changes counted too.
- **Fix.** If the call defined nothing, the statement keeps the catalog that it began with. If it did, only the views that the statement uses are compared.
- **Tests.** `bugs/transactions/unrelated-ddl-fails-an-insert-whose-function-writes.py`.
- **Cost.** None.
