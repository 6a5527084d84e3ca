# `declare-lost` beside a damaged log overwrites the only whole one

- **Found by** an independent test.
- **How it showed.** One log was behind, one damaged, and the third's host was off and truthfully declared lost. The first two elected a leader. When the third returned, its log was overwritten, and nobody could log in again.
- **Cause.** A lost log beside a declared one did not count as two lost logs. And a coordinator took any log of a later term in place of its own.
- **Fix.** Two rules, in [lost logs](../lost-logs.md): one log of three makes no majority without `--accept-loss`, and a log is set aside before it loses entries.
- **Test.** The reproduction of this name, `an-accepted-short-log-overwrites-the-only-whole-one.py`, the unit tests of `raft/store.rs`, and the simulation of moves and lost disks.
- **Cost.** See that page.
