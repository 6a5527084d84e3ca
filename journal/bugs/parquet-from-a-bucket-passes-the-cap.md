# Parquet from a bucket passes the cap

A valid Parquet file in a bucket took a primary past its cap. Its decoding ran on a blocking thread, where no allocation could be refused.

`Waiter::read` makes that work refusable, for Parquet and for text, as it is for the load folder. Requests to the store are never refused,
since all queries share its client.

Test: the reproduction. Cost: none. Left: batches are still sized by their encoded bytes, so such a file may get 53200 where smaller batches would fit.
