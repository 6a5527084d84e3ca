# A batch ran singly on a table with a generated column or a partial key

- **Found by** an independent test, in a build before release 0.5.
- **How it showed.** 1,000 updates by key cost over 200 times as much as on a plain table.
- **Cause.** A keyed feed refused both kinds of table.
- **Fix.** Release 0.5 already had it: generated values are spelled out for each version, and only a row that enters or leaves a partial key splits the batch.
- **Test.** The reproduction of this name, which counts statements.
- **Cost.** None.
