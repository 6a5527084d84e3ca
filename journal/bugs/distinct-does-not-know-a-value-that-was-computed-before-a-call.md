# DISTINCT did not know a value that was computed before a call

- **Found by** an independent test of the fixes of routines.
- **How it showed.** SELECT DISTINCT without FROM gave 42P10 if it sorted by a value to the left of a call with dynamic SQL. No release had this.
- **Cause.** The output had been replaced by its result, and the sort key had not.
- **Fix.** A key also matches the output that it would be after the same replacements.
- **Test.** The script of this name.
- **Cost.** None.
