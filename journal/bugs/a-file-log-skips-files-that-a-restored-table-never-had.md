# A file log skipped files that a restored table never had

**Found by** an independent test of loading. After `restore --table --at`, the next load passed over every file that had been loaded after that moment.

**Cause.** The restored partitions kept the names by which a log knows their rows, though the log had not gone back with them.

**Fix.** Such a partition gets a new name, and records the old one with the moment. An entry is trusted only if its log and its rows came through the same restores, and otherwise the load gives 55000. [The options](../file-logs.md).

**Tests.** The reproduction of this name, and `bugs/loads/a-file-log-loses-track-of-rows-amid-ddl-restores-and-growth.py`.

**Cost.** `Split` gains `restored_to` at version 5. A table that is restored without its log is refused even if it lacks no file, until `storages` is cleared. Version 4 [stores the moment in another way](a-table-and-its-file-log-cannot-be-restored-together-before-the-raise.md).
