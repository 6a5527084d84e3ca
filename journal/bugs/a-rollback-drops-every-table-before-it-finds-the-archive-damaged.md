# A rollback dropped every table before it found the archive damaged

**How it showed.** One bad file left a cluster with no tables, and the rollback could be neither finished nor cancelled. An independent test of backup and restore found it.

**Cause.** Its first step emptied the cluster.

**Fix.** It [reads all that it needs first](../giving-way.md), and cancels itself at any damage. `--accept-damage` goes on past a bad data file.

**Test.** The reproduction, and `a-rollback-has-no-way-past-a-damaged-object.py`. **Cost.** The lost segments' files are read twice.
