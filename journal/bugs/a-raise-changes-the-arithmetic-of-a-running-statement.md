# A raise changed the arithmetic of a running statement

- **Seen:** A cursor that was open while the cluster version was raised to 3 gave one product of quotients 38 places in its first row, and 40 in its last. A join or a grouping on it would have taken those for different values.
- **Cause:** Each operation asked for the cluster version as it was at that moment.
- **Fix:** A function computes as at the version under which its statement began (`numeric/width.rs`).
- **Test:** `numerics_have_38_digits_until_the_version_is_raised_and_keep_their_segments_afterwards` in `cluster/releases.rs`.
- **Not covered:** The last step of a `sum` of DISTINCT or volatile terms, and the check that a chosen extreme has not underflowed, still go by the version of the moment.
