# Added hosts all put their mirrors on the first hosts

**Seen.** The third `gp_add_host` failed with 55000, though most slots were free.

**Cause.** The hosts took turns from a start that was always 0 when all had equally many segments.

**Fix.** New mirrors go to different hosts, and first to those with the fewest homes. A spare host is taken last, since it may be down.

**Tests.** The reproduction; `the_mirrors_of_added_hosts_are_spread_and_leave_a_spare_host_empty`.

**Cost.** None. Mirrors that were placed earlier stay where they are.
