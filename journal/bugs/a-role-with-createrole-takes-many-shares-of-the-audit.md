# A role with CREATEROLE took many shares of the audit

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** In the code: each role that it made and logged in as had a share, so enough of them left others next to none.
- **Cause:** Room was shared among roles, whose number any such role can raise.
- **Fix:** From cluster version 5 a role that no superuser made has a sponsor, and divides its share. Dropped roles divide one. Room is taken from the largest share, and there from the largest role, so one user still cannot displace another.
- **Test:** `many_owners_of_one_share_displace_only_each_other`. It was not staged on a cluster, where it takes 256 MiB of entries.
- **Cost:** A new field. Such a role can still log in as any other that is no superuser, by changing its password, and use up that one's share. The 4 MiB queue is still shared by role.
