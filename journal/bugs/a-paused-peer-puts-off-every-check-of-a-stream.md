# A paused peer put off every check of a stream

**Showed.** By reading: a wait for a site that had gone took 150 s to fail, and not 10, while any other peer was paused.

**Cause.** The watchdog began no round until every question of the last had been answered or given up.

**Fix.** Each peer has its own question. A round waits only for those that it asked, and for at most 12 s.

**Test.** `a_peer_that_is_paused_does_not_put_off_finding_that_another_has_gone`. At first a round waited for nothing, and a starved cluster was asked too often: `nobody_is_asked_again_while_a_round_waits_for_a_starved_peer`.

**Cost.** None.
