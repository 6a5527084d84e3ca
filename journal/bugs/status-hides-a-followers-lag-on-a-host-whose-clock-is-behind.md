# `status` hid a follower's lag on a host whose clock was behind

- **Found by** a review of the fix of clocks.
- **How it showed.** It gave a lag of 0.
- **Cause.** The command took the snapshot's age from its own clock.
- **Fix.** The leader sends the cluster's time.
- **Tests.** The reproduction of this name.
- **Cost.** None.
