# A file log loaded files again if a view took its moved table's name

- **Found by** a review of the fix for SET SCHEMA.
- **How it showed.** Every file was loaded twice, if the entries had no storages.
- **Cause.** Any relation of the logged name counted as the logged table, so the log seemed to be that of another.
- **Fix.** Only a table or a partition does. The load gives 55000 and names the log.
- **Tests.** The reproduction of this name.
- **Cost.** None.
