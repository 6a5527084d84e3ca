# An export to a bucket failed, and yet its file appeared later

**Seen.** An independent review had the store time out the copy that publishes a folder's file, fail the listing of the drafts, and then make the copy.
The statement gave 58030, which means that nothing was published. To run an INSERT again would have doubled its rows.

**Cause.** A failed export removes its drafts, so that a late copy fails. `publish_export` ignored a failure to remove them.

**Fix.** If a copy is in doubt and the drafts could not be removed, the statement gives 08007.

**Test.** The reproduction.

**Cost.** None.
