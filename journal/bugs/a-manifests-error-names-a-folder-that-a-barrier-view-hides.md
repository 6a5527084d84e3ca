# A manifest's error names a folder that a barrier view hides

**Found by** an independent test.

**How it showed.** The reader of a barrier view was told that an export lacked a file under `customer=secretcorp`. A file that contradicted its folder was named too.

**Cause.** Only the errors of bad rows were hidden from a role that may not read the external table.

**Fix.** Every error of a listing, of Iceberg's metadata or of a reader passes through `without_paths` for such a role. It keeps the SQLSTATE, and drops each text that has a slash or an equals sign. A list of the errors that quote paths lost, since the next one would be left out of it.

**Test.** `crates/cli/tests/bugs/loads/a-manifests-error-names-a-folder-that-a-barrier-view-hides.py`

**Cost.** Such a role is not told a location that matches nothing either. She still learns that some file is at fault.
