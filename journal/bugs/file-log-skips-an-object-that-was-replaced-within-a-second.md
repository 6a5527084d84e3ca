# A file log skipped an object that was replaced within a second

The log kept an object's size and time, and a bucket gives whole seconds.

The fraction of `modified_ns`, which was always zero for an object, now holds a digest of its ETag. A new column was rejected: existing logs lack it, and a loader need not own its log.
An entry without a digest is compared by its seconds, as before.

Test: the reproduction. Format: an older build would take a new entry for a changed file, so digests begin with cluster version 3. Two ETags have the same digest once in a billion times.
