# Tiny numerics could not be shown or stored

- **Seen:** A result below about 1e-22, such as `exp(-105.0)`, failed with 22003 where its digits would show.
- **Cause:** A numeric had at most 38 places.
- **Fix:** [An unconstrained numeric is now exact](../numerics.md#any-number-of-digits). The search for lost digits remains for clusters below version 3, and finds nothing afterwards.
- **Test:** `scripts/tiny_numerics.sql` has the statements that used to be expected to fail. `cluster/releases.rs` still expects that of them below version 3,
  including [three that were long missed there](tiny-numerics-lose-digits-before-an-upgrade.md).
