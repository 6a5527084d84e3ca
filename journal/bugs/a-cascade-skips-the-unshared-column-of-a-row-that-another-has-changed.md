# A cascade skipped the unshared column of a row that another had changed

- **Found by** a review of the fix.
- **How it showed.** A plain UPDATE of two rows got 23503. No release had this.
- **Cause.** The row was left out of the second cascade, though that kept the shared column.
- **Fix.** It is left out only if both changes alter that column.
- **Test.** The script of this name.
- **Cost.** None.
