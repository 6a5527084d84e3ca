# A volatile function under a stable one, or after a WITH, missed its statement's rows

- **Found by** an independent test of routines.
- **How it showed.** A balance left out the entries that its own statement had written.
- **Cause.** The tables being written were noted only if the outermost function was volatile, and for a single call only in a plan with several parts.
- **Fix.** They are always noted, and count from the first volatile function inwards, inlined or not. A call that follows a read of a WITH query that writes counts too. Those statements get the documented 0A000.
- **Tests.** The reproduction of this name.
- **Cost.** None.
