# A newer archive kept an unraised cluster from going back

**How it showed.** A cluster at version 4 read an archive of version 5, began to write the new forms, and refused the previous build. An independent test of recovery found it.

**Cause.** Decoding a later field tells a process that its cluster has been raised, though the field was another cluster's.

**Fix.** A cluster refuses a record of a later version than its own with 55000, as the previous build does. The marker and the fence are still read, so a raised follower can fence an unraised first site. Refusing only when a later field turns up was rejected, since a follower would then stop at a random later time.

**Test.** The reproduction. **Cost.** A follower must be raised before its first site, or it waits until it is.
