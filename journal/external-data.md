# External data

COPY could load plain files from one folder. Greenplum's users read files through external tables, and everyone else keeps Parquet in S3.
The options below were weighed by argument, and only the chosen ones were built.

## An external table is COPY's leaf

A new scan operator would have needed its own readers, reject limits and error messages. Instead the leaf that a COPY loads from may stand anywhere in a plan, so each format serves both.
The price is that such a query is treated as a load: it is not probed, planned again or resumed, since a second listing might find other files.

Greenplum counts rejects on each segment, so whether a load fails depends on which segment parsed what. We count them all, which is known only at the end.
So a query with a reject limit is spooled and not streamed. Under a limit all of a Parquet file's columns are decoded, or `count(*)` and `count(x)` would leave out different rows.

## Buckets

`object_store` is asynchronous, and the Parquet and gzip decoders pull bytes synchronously. We could have downloaded each object to a temporary file, which needs a disk as large as the object,
or used Parquet's asynchronous reader, which holds a whole row group's columns and so breaks the cap. Instead the same decoders run on a thread that may block, and read through a few windows:
one of 4 MiB for text, and twelve of 1 MiB for Parquet. Nothing is fetched ahead, so one reader gets a window for each round trip. That is the first thing to improve against a distant store.

Credentials in a statement would reach the log of queries, the catalog and dumps. They stay in each host's environment, and the configuration lists the buckets, as it names the load folder.

## Exports

A segment that wrote its final file could leave half an export, and a retry after a failover would double it. So segments write drafts and report their names, and the coordinator publishes those of the attempt that succeeded.
In a bucket that is a copy inside the store. Completing multipart uploads from the coordinator would save the copy, but not every store lets a small file be one.

To the planner an export is an INSERT into a randomly distributed table, so rows that are spread already do not move.

## Day-first dates

The binder used to fold `'01/02/2024'::date` without the session. It now reads such a literal both ways, and leaves the cast for later if they differ.
