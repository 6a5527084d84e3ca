# A promoted Iceberg field is read as the type of its file

**Found by** an independent test.

**How it showed.** A `float` that had become a `double` gave 0.1 in a struct or as `numeric`, and 0.10000000149011612 elsewhere. A `date` that had become a `timestamp` gave 42804.

**Cause.** The reader went from the file's type straight to the declared one.

**Fix.** The plan carries each field's type. A value gets that type first, and then the declared one by the code that converts files ([why](../iceberg.md#one-value-for-each-field)).

**Test.** `crates/cli/tests/bugs/loads/a-promoted-iceberg-field-is-read-as-the-type-of-its-file.py`

**Cost.** A field in the plan, which a segment of release 0.5 skips. It keeps the old readings until it is upgraded.
