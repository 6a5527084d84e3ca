# A file that arrived during a listing failed the load

- **Found by** an independent test of loads.
- **How it showed.** While whole files were renamed into a shared folder, a load or a query gave 55000, as if the hosts had different folders.
- **Cause.** Each host lists the folder at a moment of its own, and any difference was refused.
- **Fix.** If only some hosts have shown a file, all list again. The file counts if the others now show it with the same size and time. Files that are only in the second listing wait for the next statement, so a steady stream cannot prevent agreement.
- **Test.** The reproduction of this name, and a unit test in `sharing.rs`.
- **Cost.** A second listing, only where the statement would have failed. A file that is removed or written to during the listing still gives 55000.
