# A view that asks for a role showed an old transaction what it now masks

- **Found by** an independent test of answers and rights.
- **How it showed.** A view or SECURITY DEFINER function that calls `pg_has_role` was masked, and only then did a clerk join that role. Her older transaction read the value unmasked.
- **Cause.** Only the owner's new rights were looked at, though the old text's questions about the reader are answered by the latest commit.
- **Fix.** The search that serves policies serves these too.
- **Test.** The reproduction of this name.
- **Cost.** Other roles' old transactions get 40001 from such a view once some right has changed, and so has something that the view leads to.
