# Suspicions about hosts that do no work

- **`status` says "without a leader" on a host that is cut from it.** By reading, it says so whenever no leader answers, and from one machine the two cannot be told apart.
  `healthy` is rightly false either way. The verdict now says "without a leader, or else its leader does not answer this machine".
- **It says the same when the leader is out of descriptors.** Staged for 80 s, by lowering that process's limit: the leader could accept no connection, so the second half of the verdict was true, and `healthy` was false.
  A new client with all three addresses, and 3 s to connect to each, had its INSERT committed within 8 s, five times of five.
- **Other ways to answer and do no work** were each staged once or twice under the clients of `bench/robustness/faults`. Every client was served, and `healthy` was false, when a host lost 30% of its packets, sent no large ones,
  got EIO from every read, or hung in renaming and removing files. A host that could make no new connection, or whose copies had no descriptor left, went on with those that it had. In that last case readers got `57P03` 8 or 9 times in a run.
  Firewalls found [two](a-firewall-that-stops-one-hosts-dials-stops-every-join.md) [bugs](a-leader-whose-port-for-results-is-blocked-keeps-leading.md).
