# An open transaction creates in a new schema of the same name

**How it showed.** A role put a table into a new schema that had the name of a dropped one.

**Cause.** At commit, only the schema's name was looked for.

**Fix.** The schema's id is one of the premises that are checked before the commit (`catalog/premises.rs`).

**Tests.** `crates/cli/tests/bugs/definitions/an-open-transaction-creates-in-a-new-schema-of-the-same-name.py`.

**Cost.** A commit that changes the catalog takes up to two more snapshots, and a lock for each object that it uses, drops or alters. It may fail with 40001 or 2BP01. No format changes.
