# Roles that are made and dropped displace a dropped role's audit

It is open.

- **Found by** a review of the fix of the audit's shares.
- **How it shows.** A role with CREATEROLE made, logged in as and dropped 17,000 roles. Another dropped role's log-ins were then gone.
- **Cause.** `share_of` puts all dropped roles in one share, since their sponsors are forgotten.
- **Left to try.** Keep the sponsor in the chunk's id.
- **Test.** The reproduction of this name.
