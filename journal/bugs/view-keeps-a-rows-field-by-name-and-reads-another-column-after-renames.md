# View keeps a rows field by name and reads another column after renames

**How it showed.** After renames, `(t).price` in a view read another column.

**Cause.** The field was stored by name.

**Fix.** It is stored as the number of the relation's column.

**Tests.** `crates/cli/tests/sql/scripts/regressions/view-keeps-a-rows-field-by-name-and-reads-another-column-after-renames.sql`, and the script `references_by_identity.sql`.

**Cost.** None. A view that was stored earlier is [bound again before a rename](views-stored-earlier-keep-fields-by-name.md).
