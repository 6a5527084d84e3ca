# Deeply nested parquet schema passes the cap

A Parquet schema nested a million deep took a primary past its cap, in stack pages of the library's recursive decoder.

`copy/src/parquet/schema.rs` walks the footer's list of elements in a loop first, and refuses more than 1,000 levels with 54001. The library
is then handed the schema that was checked. It reads known fields whatever type they claim, so the walk refuses a field of the wrong type.

Tests: the reproduction, and that module's unit tests, which do not depend on chance.
Cost: the footer is read twice, and a deeper file is refused even if that column is not loaded.
