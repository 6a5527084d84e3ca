# Roles that were made and dropped displaced a dropped role's audit

- **Found by** a review of the fix of the audit's shares.
- **How it showed.** A role with CREATEROLE made, logged in as and dropped 17,000 roles. Another dropped role's log-ins were then gone.
- **Cause.** All dropped roles were in one share, since the catalog forgets their sponsors.
- **Fix.** A session remembers its role's sponsor, and a chunk's id carries it. So a dropped role stays in its sponsor's share. Shares whose sponsors are dropped too count as one beside the living, and among those the largest loses.
  A whole share for each would let a superuser's thousands of short-lived roles leave every living role one chunk.
- **Tests.** The reproduction of this name, and `the_roles_of_one_sponsor_displace_only_each_other_whoever_is_dropped`.
- **Cost.** A field more in a chunk's id and in an entry, from version 5.
