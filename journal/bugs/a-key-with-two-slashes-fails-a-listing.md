# A key with two slashes fails a listing

**Open.** An independent review found it.

**How it shows.** With `scans/old//notes.txt` in the bucket, a load of `s3://lake/scans/*.csv` gives 58030. Nothing is loaded.

**Cause.** The client, object_store, has no path for a key with an empty step, and fails the whole page of the listing.

**Why it is not fixed.** Passing over the error would lose the other keys of that page, and the later pages. It needs a change in the client, or a listing of our own.

**Test.** The reproduction, which is expected to fail.
