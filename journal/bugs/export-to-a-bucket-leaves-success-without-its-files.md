# An export to a bucket left `_SUCCESS` without its files

**Seen.** An independent review had the store time out the request that puts `_SUCCESS`, and carry it out after the export had cleaned up.
The statement gave 58030, and the folder then held only `_SUCCESS`, so a reader would take it for a complete export of no rows.

**Cause.** A failed export removed `_SUCCESS` and its files. But nothing stops a put that the store has yet to make.

**Fix.** If that request is in doubt, the files stay and the statement gives 08007. They are all in place by then, so a late `_SUCCESS` is true. An outright refusal still leaves nothing.

**Test.** The reproduction.

**Cost.** After such a failure the folder is not empty, so the same export gives 58P02 until the folder is cleared.
