# An open clone of an updated table did not outlive a host

**Found** by an independent test of failover.

**Showed.** A transaction cloned or undropped a table that had had a large UPDATE of one column, and a host died. Reading the clone gave 57P03, and COMMIT gave 40001.

**Cause.** A mirror fetched the files that open work had added, but not the bases of those that were patches, which it took for earlier or committed files. A clone makes a new base too.

**Fix.** The mirror fetches every part that those files refer to (`FileRecord::parts`), as it already did for a commit.

**Test.** The reproduction of this name. **Cost.** A mirror that is still catching up fetches a patch's base when the statement ends, instead of at COMMIT.
