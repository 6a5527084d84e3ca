"""`pg_dump --quote-all-identifiers` fails at once.

Cause: it begins with `SET quote_all_identifiers`, and there is no such setting.
"""

from _dump import compare

compare("CREATE TABLE t AS SELECT 1 AS n", "SELECT n FROM t", options=["--quote-all-identifiers"])
