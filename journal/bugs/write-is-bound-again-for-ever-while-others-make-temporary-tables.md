# A write was bound again for ever while others changed the catalog

- **How it showed.** A long INSERT never started.
- **Cause.** Each round took a new snapshot, and any difference began another.
- **Fix.** A new snapshot is taken only after a new lock, so other DDL costs one more binding at most.
- **Tests.** `bugs/transactions/write-is-bound-again-for-ever-while-others-make-temporary-tables.py`. It compared wall times, which depend on the
  machine's load, and now holds the processor time of the writer's coordinator to the same bound.
- **Cost.** None.
