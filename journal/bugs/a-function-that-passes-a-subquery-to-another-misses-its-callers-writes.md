# A function that passed a subquery to another missed its caller's writes

- **Found by** an independent test of routines.
- **How it showed.** An INSERT gave every voucher the same number, and a DELETE that should leave five rows left none.
- **Cause.** A nested call's arguments were not checked for reads of a table that the caller writes.
- **Fix.** The [same check of every query](every-row-gets-the-same-invoice-number-from-a-function-that-passes-nextval-to-another.md), so it gets the documented 0A000.
- **Tests.** The reproduction of this name.
- **Cost.** None.
