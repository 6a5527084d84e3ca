# A late leader forgot a cut sooner than it believed one

**Showed.** An independent review found it by reading, and the simulation confirmed it. When the reports of a cut lapsed for a few seconds on a cluster that ran late, the primaries went back across it.

**Cause.** A cut was remembered for 10 s. But one that is reported anew must wait out the stretched limit again, which is up to 14 s.

**Fix.** It is remembered for 10 s and that wait. Stretching the 10 s themselves would keep a mended host benched for 80 s. Believing a remembered cut at once would let a starved cluster's stray complaints keep it up.

**Test.** `a_late_leader_remembers_a_cut_whose_reports_lapse_for_a_moment`, in the simulation.

**Cost.** On a cluster that runs late, roles go home up to 14 s later after a cut.
