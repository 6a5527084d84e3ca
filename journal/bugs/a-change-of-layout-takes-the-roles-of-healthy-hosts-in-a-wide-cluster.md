# A change of layout takes the roles of healthy hosts in a wide cluster

- **Found by** an independent test.
- **How it showed.** Growing 48 machines to 52 deposed healthy hosts 37 times in seven minutes, for "its host cannot reach some others".
- **Cause.** A new plan restarted every probe with a random wait, and kept the time of the last answer. So a link could seem silent for two intervals, and the interval grows with the cluster.
- **Fix.** A link's silence counts from the first probe that has no answer. A new plan starts and stops only the links that it changes. [The other detectors](../silence-after-a-change.md) were asked the same question.
- **Test.** The unit tests of `segment/src/probes.rs`, and `protocol/tests/simulation/wide.rs`.
- **Cost.** None.
