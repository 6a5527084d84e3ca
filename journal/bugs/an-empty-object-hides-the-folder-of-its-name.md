# An empty object hid the folder of its name

**How it showed.** With an empty object `scans` beside `scans/0.csv`, a load of `s3://lake/scans` gave `COPY 0`. Such a marker further down failed a load of Parquet with 22P04. An independent review found it.

**Cause.** A key that named an object was never listed, and [only markers that end in a slash](a-buckets-folder-marker-is-taken-for-a-file.md) were known.

**Fix.** An empty object is a folder's marker if wanted objects lie beneath it. One that has bytes is still read alone, and so is an empty one if the bucket may not be listed.

**Test.** The reproduction. It does not cover a bucket that may not be listed.

**Cost.** One listing for a location that names an empty object.
