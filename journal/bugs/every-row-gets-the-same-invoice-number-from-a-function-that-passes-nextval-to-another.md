# Every row got one number from a function that passed `nextval` to another

- **Found by** an independent test of routines.
- **How it showed.** A thousand invoices were stored with one number, or one uuid.
- **Cause.** One call stands for all if nothing varies in the body's statements. The arguments of a nested call are a query of their own, which was not checked.
- **Fix.** `Bound::queries` lists every query that is run for a statement, and one check goes through them. The function is then called for each row, or refused where docs/functions.md says so: for `nextval`.
- **Tests.** The reproduction of this name.
- **Cost.** None.
