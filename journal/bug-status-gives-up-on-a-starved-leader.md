# `status` gave up on a starved leader

**Showed.** `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1` exited with 1, though nothing was elected or moved, because some looks at `status` said unhealthy.
Of three runs at a load of 130 to 470 that kept what `status` said, one did so. It had a further look every 3 s. All six bad looks took 23.6 s, had no term, and called all 387 processes silent.

**Cause.** `status` waited 20 s for a starved leader, a little over the silence for which that would be replaced. But an answer takes several steps: the connection, the proof, the confirmation and the roll call.
The leader was held up for 2 to 9 s at a time, over and over, so it kept its term and still needed longer.

**Fix.** `status` waits for up to a minute. Beyond 20 s it does so only while some host has mostly found its coordinator starved, since on a busy machine an idle one sometimes is.

**Tests.** The reproduction, and one in `cli/src/leader.rs`.

**Cost.** If there is no leader and a coordinator is starved, `status` says so after 63 s, and not 23.

## What remains

The next run, at a load of up to 480 and with the further looks, still exited with 1. Every look was answered, the slowest after 38 s. But in 8 the leader, which was held up for up to 7 s at a time, called 5 to 55 of the 384 copies `silent`.
That is what the word means: it had no report from them that was under 12 s old, or its last call to them had failed. The logs do not say which. Nothing was moved.
A longer roll call would help, and was not made: beside a copy that is really paused, it would outlast the 3 s that `status` gives a leader that is no longer starved.
It has no test. The leader must be held up within its roll call, which is a matter of chance, and a copy that a test holds back is rightly called silent.
