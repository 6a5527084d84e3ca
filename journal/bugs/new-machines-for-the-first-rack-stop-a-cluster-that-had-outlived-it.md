# New machines for the first rack stopped a cluster that had outlived it

**Seen.** An independent test of the operator's tools found it. Every query gave 57P03 for as long as three empty machines ran under the file's names.

**Cause.** They asked only each other for the layout, and elected a leader with an empty log. One of them had the address of a real coordinator, so the surviving hosts took their copies from that leader too.

**Fix.** The coordinators' hosts offer the layout to every host each second, and a host waits five seconds for that before it starts an empty coordinator. No host follows a leader whose layout is older than one that a leader has confirmed. [The design](../finding-the-cluster.md) has the options that lost.

**Test.** The reproduction of the same name.

**Cost.** Founding a cluster with `ledgerline host` takes five seconds longer; `up` does not wait. One new call, `offer_layout`, which an earlier build refuses without harm.
