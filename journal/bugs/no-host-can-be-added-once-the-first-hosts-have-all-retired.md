# No host could be added once the first hosts had all retired

**Seen.** An independent test of the operator's tools found it. `up` reported success, but the added host waited for ever.

**Cause.** It asked only the hosts of the configuration file for the layout.

**Fix.** It also asks the hosts given by `--via`, and `up` gives it those of the coordinators. An offer cannot reach such a host, which does not know its own port yet.

**Test.** The reproduction of the same name.

**Cost.** On real machines the operator gives `--via`.
