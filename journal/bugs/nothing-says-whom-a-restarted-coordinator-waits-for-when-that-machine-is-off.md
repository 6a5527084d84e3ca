# Nothing said whom a restarted coordinator waited for

**Seen.** Ten minutes passed before the log named a machine that was off.

**Cause.** The complaint came every 400 attempts, and an attempt can take 2 s.

**Fix.** It comes after 5 s, and then every 10 s. Without a leader, `status` names the absent coordinator and the remedy.

**Tests.** The reproduction; `a_declaration_that_only_two_old_disks_hold_excuses_nobody`.

**Cost.** None.
