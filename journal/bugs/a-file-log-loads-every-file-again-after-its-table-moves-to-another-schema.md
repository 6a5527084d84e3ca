# A file log loaded every file again after its table moved

**Found by** an independent test of loading. After SET SCHEMA, with the search path following, the same COPY made a second log and doubled the rows.

**Cause.** A log was tied to its table by the text in `relname`.

**Fix.** An entry belongs to the table that has its storages, both when the log is sought and when a file is judged. So a renamed table's feed goes on too. An entry whose table's name is gone may be this table's if it has no storages, or if this table has rows, which may be copies. Then no second log is made, and the load gives 55000.

The seeded test also found that EXCHANGE forgot the earlier names of a table that had been rewritten, undropped or restored, so that the next load was refused for no reason. It now keeps them, as ATTACH does.

**Tests.** The reproduction of this name, and `bugs/loads/a-file-log-loses-track-of-rows-amid-ddl-restores-and-growth.py`.

**Cost.** Finding a log reads two of its columns to their end.
