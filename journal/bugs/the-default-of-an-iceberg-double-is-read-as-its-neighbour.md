# The default of an Iceberg double is read as its neighbour

**Found by** an independent test.

**How it showed.** About one default of 17 digits in six came back one bit off.

**Cause.** `serde_json` does not parse to the nearest double without its feature `float_roundtrip`.

**Fix.** That feature is on, for the whole workspace.

**Test.** `crates/cli/tests/bugs/loads/the-default-of-an-iceberg-double-is-read-as-its-neighbour.py`

**Cost.** Parsing a float in JSON metadata is slower. No query's JSON goes through that library.
