# A dump could not restore the least interval

- **Found by** a test of extreme values through dumps.
- **How it showed.** `-2562047788:00:54.775808` gave 22007, as it does in PostgreSQL 15. Under the IntervalStyle `sql_standard`, the least months and days gave 22015, where PostgreSQL reads them.
- **Cause.** They were read without their sign and then negated, and have no positive counterpart.
- **Fix.** Each field takes its sign first.
- **What is left.** As in PostgreSQL, the least days and time are not read in the form with `ago`. No dump has that.
- **Test.** The reproduction of this name.
- **Cost.** None.
