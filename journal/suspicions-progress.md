# Suspicions about hosts that do no work

- **`status` says "without a leader" on a host that is cut from it.** By reading, it says so whenever no leader answers, and from one machine the two cannot be told apart.
  `healthy` is rightly false either way. The verdict now says "without a leader, or else its leader does not answer this machine".
