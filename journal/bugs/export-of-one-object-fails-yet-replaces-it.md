# An export of one object failed, and yet replaced it

**Seen.** An independent review failed each request of an export in turn, before and after the store had carried it out. When the answers to the copy that publishes were lost,
`COPY ... TO 's3://lake/name'` gave 58030, which means that nothing was published. But the old object was gone.

**Cause.** A single file cannot be taken back, so `publish_export` asks whether its draft is still there. That proves that a rename did not happen, but nothing about a copy.

**Fix.** In a bucket, a failure of that copy gives 08007. Looking at the object would not settle it, since the store may make the copy later.

**Test.** The reproduction.

**Cost.** A copy that fails gives 08007 even if it was never made, unless [the store refused it outright](a-refused-export-of-one-object-is-said-to-be-in-doubt.md). Failures before that request keep their codes.
