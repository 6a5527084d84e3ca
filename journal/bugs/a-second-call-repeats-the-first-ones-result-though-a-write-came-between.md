# A second call repeated the first one's result, though a write came between

- **Found by** an independent test of routines.
- **How it showed.** A balance was within its limit after a post that took it far beyond.
- **Cause.** Equal calls shared one result throughout a statement.
- **Fix.** A call of a volatile function that may write ends the sharing.
- **Tests.** The reproduction of this name.
- **Cost.** The later call is made.
