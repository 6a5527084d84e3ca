# A role's share refused the deletes that would free a full segment

- **Found by** a review of the fix.
- **How it showed.** A transaction got 54000 at its 39th DELETE. No release had this.
- **Cause.** The share was asked before the exemption for deletes.
- **Fix.** The exemption covers both.
- **Test.** The reproduction of this name.
- **Cost.** None.
