# DDL on a coordinator whose disk had died got 58030

**Seen.** An independent review shut down one host's file system. DDL on its coordinator was rolled back with a code that clients do not retry.

**Cause.** No definition commits without its audit entry, and the failure of that write was passed on as it was.

**Fix.** It gives 40001, since nothing was kept. The coordinator soon ends its sessions, and the retry then reaches another. A full disk still gives 53100.

**Test.** The reproduction of the same name.

**Cost.** None.
