# A leader whose port for results is blocked keeps leading

**Showed.** A firewall dropped what other hosts sent to that one port. Statements were run again and again, nothing committed for the 92 s that it lasted, and `status` said healthy. An independent review found it.

**Cause.** The segments probe, and report, only the ports of copies. Nothing tries a coordinator's port for results, except the queries themselves.

**Not mended.** Two ways were weighed, and neither was built.

- The segments could report that host as blocked, which needs no new field. But the leader takes that for a cut, and parts every pair of copies across it. In a cluster of two hosts, a standby's closed port would then stop writes that work today.
- The coordinators could try each other's ports. A standby has no field in which to tell the leader what it found, and [only segments](../docs/deploy.md#ports) are promised a way there.

So a report should name the coordinator, which would then be unfit. That takes a new format version.

**Test.** The reproduction, which is expected to fail.
