# A port for results that only plain hosts could not reach went unnoticed

**Showed.** A firewall on the leader's host let the other coordinators' hosts reach its port for results, but not a host without a coordinator. No query of a table ended there, and `status` said healthy.

**Cause.** [Only the coordinators tried that port](a-leader-whose-port-for-results-is-blocked-keeps-leading.md).

**Fix.** Every process [reports its failed dials](../failed-dials.md), which replaces that trial. One host that cannot reach the port gives up its primaries. If several cannot, the coordinator is unfit.

**Test.** The reproduction, and `faults --only block_results_of_one_host`.
