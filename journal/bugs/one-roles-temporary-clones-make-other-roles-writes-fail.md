# One role's temporary clones made other roles' writes fail

- **Found by** a review of the fix that gave each role a share of a segment's files.
- **How it showed.** One role's temporary clones took all the files that a small segment tracks. Other roles' writes then failed with 54000.
- **Cause.** A CLONE has a call of its own, which named no role, so its files counted as the cluster's own work.
- **Fix.** The call names the role, for UNDROP too. An earlier build skips the field.
- **Test.** The reproduction of this name.
- **Cost.** A clone that needs over seven eighths of the files that a segment has left fails with 54000, as a load does.
