# `status` gave up on a starved leader

**Showed.** `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1` exited with 1, though nothing was elected or moved, because some looks at `status` said unhealthy.
Of three runs at a load of 130 to 470 that kept what `status` said, one did so. It had a further look every 3 s. All six bad looks took 23.6 s, had no term, and called all 387 processes silent.

**Cause.** `status` waited 20 s for a starved leader, a little over the silence for which that would be replaced. But an answer takes several steps: the connection, the proof, the confirmation and the roll call.
The leader was held up for 2 to 9 s at a time, over and over, so it kept its term and still needed longer.

**Fix.** `status` waits for up to a minute. Beyond 20 s it does so only while some host has mostly found its coordinator starved, since on a busy machine an idle one sometimes is.

**Tests.** The reproduction, and one in `cli/src/leader.rs`.

**Cost.** If there is no leader and a coordinator is starved, `status` says so after 63 s, and not 23.

## What remained

The next run, at a load of up to 480 and with the further looks, still exited with 1. Every look was answered, the slowest after 38 s. But in 8 the leader, which was held up for up to 7 s at a time, called 5 to 55 of the 384 copies `silent`.
That was [another bug](a-leader-that-is-held-up-calls-live-copies-silent.md), and has since been mended.
