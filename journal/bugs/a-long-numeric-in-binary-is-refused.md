# A long numeric in binary was refused

- **Seen:** A numeric of 36 to 38 digits that a client sent back in the binary format could fail with 22003.
- **Cause:** The format pads the last group of four digits with zeros, and they were counted towards the 38.
- **Fix:** A value is cut to its declared places before it is read (`read_numeric`).
- **Test:** `values_read_back_as_they_were_written` in `expr/tests/batches.rs`.
