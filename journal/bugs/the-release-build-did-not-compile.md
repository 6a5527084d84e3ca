# The release build did not compile

**Showed:** `cargo build --release` failed with "queries overflow the depth limit", while the tests' build and clippy passed. No release had it.

**Cause:** the fixes nested a statement's futures more deeply. An optimised build lays out a conversation's future in the `ledgerline` crate too, which had the compiler's default limit.

**Fix:** that crate has the same `recursion_limit` as the frontend.

**Test:** `.ci/run` now ends with a release build. **Cost:** about three minutes of CI on 32 cores.
