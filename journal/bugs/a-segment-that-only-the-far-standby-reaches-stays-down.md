# A segment that only the far standby reaches stays down

- **Found by** an independent test.
- **How it showed.** With the leader cut from one standby, and both it and the other cut from a segment, that segment gave 57P03 for good.
- **Cause.** The leader compared only the standbys that it reached itself.
- **Fix.** From cluster version 7 it examines the far standby through the near one, and hands over to the near one, which then finds the far one better.
- **Test.** The reproduction of this name.
- **Cost.** Two handovers, and one more relayed call a second while a segment is out and a standby is silent.
