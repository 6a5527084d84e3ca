# After a rollback, a batch stored a label that had been taken back

- **Found by** an independent test of definitions and rights.
- **How it showed.** An old session stored bytes that printed as `held`, and were not equal to it.
- **Cause.** Each session kept the labels that it had seen committed.
- **Fix.** It keeps none, and reads its coordinator's latest catalog.
- **Tests.** The reproduction of this name.
- **Cost.** None.
