# A bucket's failure was taken for a damaged Parquet file

**Seen.** An independent review reset connections to the store while clients loaded Parquet. One load gave 22P04, which blames the file, and was not run again as a failed read is.
An object that was replaced after its footer had been read gave 22P04 too, and not 55000. No row was lost or rejected.

**Cause.** The decoder turns errors into text, so `Pages` keeps the real one. It did so for a page's bytes, but not for the stream from which the decoder reads the page's header.
In a bucket that is the read which fetches the next window.

**Fix.** That stream keeps its error too.

**Test.** The reproduction, which also checks that a damaged header still gives 22P04.

**Cost.** If the store keeps failing there, the load is run again for a minute and then gives 40001, as a load of text does. It used to fail at once.
