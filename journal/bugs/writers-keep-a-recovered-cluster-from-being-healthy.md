# Writers kept a recovered cluster from being healthy

**Showed.** Both homes of a segment had failed and returned. The cluster was not `healthy` for as long as writers overlapped, though every process ran and the segment had two whole copies. An independent review found it.
A bad link between the two homes is enough, and once failed a run of `faults --features` on a loaded machine.

**Cause.** A stand-in had become the primary. The second home can take a role only after a switchover, which rightly waits for the writers. Until then `status` called that home `syncing`.

**Fix.** A home that has caught up is `up` once that switchover has been due for 12 s. Until then `healthy` still waits for the roles to go home, as scripts expect. It is not counted as in sync, since a host deletes folders by that.

**Test.** `layout/writers-keep-a-recovered-cluster-from-being-healthy.py`. At first each late answer began the 12 s again: `late_answers_do_not_restart_the_wait_after_which_a_home_without_a_role_counts_as_up`.

**Cost.** The advisory field `ClusterStatus.ready_copies`, from cluster version 3.

A healthy segment may therefore show two mirrors, of which one has no role. An independent review found, by reading, that the fault `both_copies_down` could pick that one and leave the real mirror serving. It now takes down every copy of the segment.
