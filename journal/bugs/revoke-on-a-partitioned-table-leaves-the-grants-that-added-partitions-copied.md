# Revoke on a partitioned table leaves the grants that added partitions copied

- **Seen:** After a REVOKE on a table, a role still read the partitions that had been added since the GRANT.
- **Cause:** New partitions copied the table's grants, and REVOKE did not reach them.
- **Fix:** They copy only the owner, and those of its default privileges that the table still has, since a copy could also escape by DETACH or a rename. REVOKE and OWNER TO reach the partitions of a table that has any of Greenplum's kind, which also removes the copies that earlier builds made.
- **Test:** The reproduction of this name, and `rights::greenplums_partitions_follow_a_revoke_and_a_new_owner_of_their_table` and `greenplums_partitions_get_the_default_privileges_that_their_table_still_has`.
- **Cost:** To be read by its own name, a new partition needs its own GRANT, or default privileges.
