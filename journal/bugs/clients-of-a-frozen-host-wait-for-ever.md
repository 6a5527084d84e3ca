# The clients of a frozen host waited for ever

- **Found by** [a soak](../runs/fault-checks.md), in which eight posts and audits took 104 to 120 s beside frozen coordinators.
- **How it shows.** Every process of a coordinator's host is stopped. A client with a session there waits for as long as that lasts, since the kernel acknowledges its packets. The soak deals this fault, but its record was not read again.
- **Cause.** Only the host's own process [killed a frozen coordinator](clients-of-a-frozen-coordinator-wait-for-ever.md).
- **Fix.** A coordinator has the kernel send it SIGKILL in 50 s, and a thread of its own puts that off each second.
- **Test.** The reproduction of this name.
- **Cost.** One thread. If a whole cluster is stopped for 50 s, its coordinators restart afterwards, and its sessions end.
