# A dump could not restore a default that names a partition of its table

- **Found by** an independent test of dumps.
- **How it showed.** The restore failed with "a default that names its own table is not supported", and that partition was missing.
- **Cause.** The dump makes the partition as a table with that default, and a table was not in the catalog while its defaults were bound.
- **Fix.** A default that lacks a name is bound again with its table there.
- **Tests.** The reproduction of this name.
- **Cost.** None.
