# A port for results that only plain hosts cannot reach goes unnoticed

**Showed.** A firewall on the leader's host lets the other coordinators' hosts reach its port for results, but not a host without a coordinator. No query of a table ends there, and `status` says healthy.

**Cause.** [Only the coordinators try that port](a-leader-whose-port-for-results-is-blocked-keeps-leading.md).

**Not mended.** A segment's report can name only a host, which the leader takes for a cut. So every blocked port, even a standby's that nobody uses, would cost some host its primaries and its pairs of copies.
A report should name the coordinator, which would then be unfit. That takes a new format version.
Without one, a copy could call the host blocked only after that coordinator's queries had gone on failing for longer than the coordinators' own trials take. That has not been built.

**Test.** The reproduction, which is expected to fail.
