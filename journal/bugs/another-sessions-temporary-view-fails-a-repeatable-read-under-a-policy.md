# Another session's temporary view fails a REPEATABLE READ under a policy

- **Found by** an independent test of the fixes.
- **How it showed.** If a policy's function had the word `execute` in a string, dropping any view gave 40001. No release had this.
- **Cause.** The word was taken for dynamic SQL, which could name anything.
- **Fix.** A policy cannot run EXECUTE, so only what the body names counts.
- **Test.** The reproduction of this name.
- **Cost.** None.
