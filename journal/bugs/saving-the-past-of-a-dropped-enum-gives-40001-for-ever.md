# Saving the past of a dropped enum gave 40001 for ever

- **Found by** an independent test of definitions and rights.
- **How it showed.** CREATE TABLE AS said to run the transaction again, each time.
- **Cause.** Any missing type was taken for a concurrent DROP.
- **Fix.** One that the statement's own catalog lacks gives 42704, with the cast that helps.
- **Tests.** The reproduction of this name, and `each-moment-reads-text-by-its-own-labels.py`.
- **Cost.** None.
