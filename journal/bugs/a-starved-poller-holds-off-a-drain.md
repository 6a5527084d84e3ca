# A starved poller held off a drain

**Showed.** `upgrades/a-polled-advisory-lock-holds-off-a-drain.py` failed once on a busy machine: the drain gave up after 40 s, and no read had waited. With the drain begun 6 s later, four runs took 11 to 37 s, where they take one or two.
Of 300 more runs, four failed alike.

**Cause.** No pause is tried while a transaction is older than the pause could last. Polling is not fair: the holder takes the lock again at once, so a poller's transaction ages faster than that limit grows.
Only a pause would have let it end. [The first fix](a-polled-advisory-lock-holds-off-a-drain.md) helped only once a pause had begun.

**Fix.** While an advisory lock is polled, a pause is tried whatever the oldest transaction's age. The next such try waits until the drain has lasted twice as long, and 20 s more.

**Test.** `upgrades/a-starved-poller-holds-off-a-drain.py`. The test that failed is unchanged, and passed 500 times of 500.

**Cost.** If a lock is polled while some transaction never ends, the drain now makes pauses in vain: at once for 5 s, after 20 s for 10, and after about 1, 2, 5 and 10 minutes for 30 s or as long as transactions have been seen to last. It made none.
Any refused try in the last second counts as polling. A statement can reach its timeout in such a pause, and they go on until `undrain`, even if the command has given up.
