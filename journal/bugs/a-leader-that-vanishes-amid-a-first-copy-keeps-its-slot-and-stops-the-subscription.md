# A lost leader's copy kept its slot

- **Found by** an independent test.
- **How it showed.** With two slots at the publisher, the next leader stopped with 53400 until the publisher's kernel gave up.
- **Cause.** `wal_sender_timeout` covers only a stream, and the copy's slot had a name that no successor could know.
- **Fix.** That name has a hash of the subscription's slot. Whoever comes to hold or drop that slot ends the copies of its role that are left. Idle connections get keepalives at the publisher.
  `tcp_user_timeout` was not used, since Linux also applies it to a peer that is alive and does not read, as is a copy that waits for a lock here.
- **Test.** The reproduction of this name. It freezes the leader, where the first one cut its cable.
- **Cost.** One query for each try. If the subscription is disabled meanwhile, a copy that had rows to send stays until the kernel gives up.
