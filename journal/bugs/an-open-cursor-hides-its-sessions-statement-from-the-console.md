# An open cursor hid its session's statement from the console

- **Found by** a review of the fix of the console.
- **How it showed.** A DELETE that waited for a lock was not listed, and Cancel on the cursor cancelled the DELETE.
- **Cause.** Any statement of a session was taken to be reading its open query.
- **Fix.** Only a FETCH, a MOVE, or a statement with the query's own text is.
- **Tests.** The reproduction of this name.
- **Cost.** None.
