# A move that loses two folders leaves no way to accept the third log

- **Found by** an independent test.
- **How it showed.** The leader and the old process committed a move without the third, and both their folders were lost. The coordinators waited for ever, and `status` gave no reason.
- **Cause.** No command overrode the rule that a log must have every known move.
- **Fix.** `status` shows what a waiting coordinator says. `declare-lost --accept-loss` lets them join, and has the new leader log the move again, since hosts follow no leader with an older layout.
- **Test.** The reproduction of this name.
- **Cost.** None. The witnesses still stop a log that lacks a commit.
