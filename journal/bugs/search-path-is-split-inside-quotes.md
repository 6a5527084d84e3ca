# search_path is split inside quotes

**How it showed.** A quoted schema with a comma in its name was passed over, and letters outside ASCII were folded.

**Cause.** The setting was cut at every comma, in two places.

**Fix.** Both use `expr::split_identifiers`.

**Test.** `bugs/regressions/search-path-is-split-inside-quotes.sql`.
