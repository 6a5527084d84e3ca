# An export succeeded without its file

**Found by** an independent test of loading. A proxy ended the reply to a copy after its status and some blanks. The export deleted its draft, and yesterday's file stayed.

**Cause.** The client library looks in that reply for an error, but not for a result.

**Fix.** [Each request needs its proof](an-error-in-a-200-reply-ends-a-buckets-listing-and-the-load-commits.md), which here is a whole `CopyObjectResult`.

**Tests.** The reproduction of this name.

**Cost.** None.
