# A link that dropped large packets stopped every join

**Showed.** No query that moved rows ended, no role moved, and `status` said healthy.

**Cause.** Probes were small, and a stream that stalled was reported to nobody.

**Fix.** A stalled connection has its link tried with small and large packets, and a link that passes only the former counts as a cut. See [progress](../progress.md).

**Test.** The reproduction, `drop_large_packets` in the random faults, and the simulation. At first any late echo began trials: `a_starved_peer_whose_kernel_still_acknowledges_has_no_stalled_link`.
Its probes and looks were also too frequent: `a_distant_host_gets_a_large_probe_only_after_eight_intervals` and `a_copy_without_a_stalled_link_seldom_wakes_to_look_for_one`.

**Cost.** A probe of 10 KiB on each link, every 5 s or less often. `healthy` is now false during any cut.
