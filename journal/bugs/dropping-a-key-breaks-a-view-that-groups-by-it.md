# Dropping a key breaks a view that groups by it

**How it showed.** A view failed with 42803 once the key that it groups by was dropped.

**Cause.** Nothing recorded that it needs the key.

**Fix.** A definition lists the tables whose key lets it show a column. Dropping the key gives 2BP01, or drops the view under CASCADE. So does a change of distribution that makes it a hint. A dump puts the view after the key.

**Tests.** `crates/cli/tests/sql/scripts/regressions/dropping-a-key-breaks-a-view-that-groups-by-it.sql`, and the script `references_by_identity.sql` and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** Format: the field `Definition.keyed_tables`, since version 3. A view that was stored earlier has none, and is bound again when a key is dropped.
