# Slow disks kept the coordinators from electing a leader

**How it showed.** `examples/nightly` was run over and over beside the close while hosts were killed, and other work filled the disk's queue. Once the election took four terms
and 7 s, and the night got `57P03` where `40001` is promised. Staged with flushes of 1 s, there was still no leader after 45 s.

**Cause.** An election takes three flushes in a row, and openraft began the next after a fixed 1 to 1.5 s. And a statement waited six seconds for a leader, however near one was.

**Fix.** After each term that finds no leader, a coordinator gives the next twice as long, and each of the three another time. A statement waits for up to 30 s while
a second coordinator answers and the two have begun a later term. With flushes of 1, 2 and 3 s there is a leader after 9, 16 and 23 s.

**Test.** `failover/a-slow-election-fails-the-statements-that-wait-for-it.py`.

**Cost.** After two split votes in a row, the third comes 1 to 3 s later than it did. If a candidate dies in a late round, the next may be 16 s away. Without a majority, `57P03` comes as soon as before if the others are down, and a second later if they are silent.
