# Rows of a published table are lost when it is attached to a followed root

- **Found by** an independent test.
- **How it shows.** Under FOR ALL TABLES with `publish_via_partition_root`, a table was made on both sides, loaded, and attached to a followed root. Its rows never arrived, and the state stayed `following`. With a REFRESH before the ATTACH they do.
- **Cause.** `Membership::destination` passes over the load, since a REFRESH will copy it. But after the ATTACH a REFRESH lists only the root, which needs no copy.
- **Still open**. The reproduction of this name is an expected failure.
