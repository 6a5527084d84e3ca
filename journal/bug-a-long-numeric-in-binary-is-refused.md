# A long numeric in binary was refused

- **Seen:** A numeric of 36 to 38 digits that a client sent back in the binary format could fail with 22003.
- **Cause:** The format pads the last group of four digits with zeros, and they were counted towards the 38.
- **Fix:** An unconstrained value that does not fit is cut to its declared places and read again (`read_long_numeric`).
- **Test:** `guard_digits_are_read_back_from_text_and_binary`, in `expr/src/numeric/long.rs`.
