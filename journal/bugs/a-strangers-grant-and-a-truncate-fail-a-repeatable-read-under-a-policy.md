# A stranger's grant and a TRUNCATE failed a REPEATABLE READ under a policy

- **Found by** an independent test of answers and rights.
- **How it showed.** A reader under a policy that calls any function got 40001, though nothing that she used had changed. No release had this.
- **Cause.** Every function and every table in a policy was taken to ask about rights.
- **Fix.** `catalog/questions.rs` searches all that a condition leads to, bodies included, for a system view or function, or for EXECUTE.
- **Test.** The reproduction of this name.
- **Cost.** Where it finds one, a grant beside any DDL still gives 40001. docs/security.md says so.
