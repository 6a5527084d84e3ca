# A cluster that `init` founds in a partition goes on beside the real one

- **Found by** an independent test.
- **How it showed.** `init` ran on empty machines under the names of a cluster's retired founders, while that was out of reach. After the network had healed, both took writes.
- **Cause.** The two have one cluster id, and a host with copies dropped the other's offers in silence.
- **Fix.** A leader announces its first term's nonce to the hosts that it has retired, and they tell their coordinators. A cluster that hears another nonce refuses every statement, until `declare-lost --accept-loss`.
- **Rejected.** Stopping on an offer of a layout: a lone host that a restore has missed sends those too.
- **Test.** The reproduction of this name.
- **Cost.** A call a second to each retired host. The second cluster takes writes until it hears the first, and again if all its coordinators restart out of reach.
