# Views stored earlier kept fields by name

**How it showed.** A view that 220bd883 stored has `(t).field` by name, and does not list the key that it groups by. After two columns had traded names it read the other one, and its column or key could be dropped from under it.

**Cause.** A stored definition is not bound again when a cluster is upgraded.

**Fix.** Before a column is renamed, dropped or retyped, each view or materialized view that may have it as a field is bound again, and replaced in the same transaction (`sql/src/define/earlier_views.rs`).
That needs no right to the view, and no form of version 3. Before a key is dropped, each view that groups and lists no key is bound again to find out.

**Tests.** `views_that_220bd883_stored_keep_their_fields_and_keys`, on that build's data folder.

**Cost.** Such an ALTER TABLE binds those views, and locks the ones that it replaces. A rename that 220bd883 itself made cannot be found afterwards.
