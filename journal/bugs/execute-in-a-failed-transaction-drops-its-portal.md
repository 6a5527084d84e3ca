# An Execute in a failed transaction dropped its portal

- **How it showed.** The portal gave 34000 after ROLLBACK TO.
- **Cause.** Any error of an Execute ended the portal, even if it never began to run.
- **Fix.** 25P02 is raised before the portal is touched. A portal that has itself failed stays too, and gives 55000, as in PostgreSQL.
- **Tests.** The reproduction; `every_exchange_goes_as_it_does_with_postgresql`.
- **Cost.** None.
