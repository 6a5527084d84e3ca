# How an empty host finds the cluster

The configuration file names only the founders, and a cluster can outlive them all. Three reproductions showed what followed: a second cluster was founded, the real one's hosts obeyed its leader, or an added host waited for ever.

The wait and the leader's message below have since given way to [`ledgerline init`](founding.md).

## What was chosen

- The coordinators' hosts offer the layout to every host once a second. A host that is about to start an empty coordinator first waits five seconds for an offer, a later layout or a leader.
- `--via` names a running host. With it, an empty folder waits for as long as it takes.
- A host passes over a leader whose layout is older than one that a leader has confirmed since the host started. The layout on its disk does not count, since a restore may have missed that host.
- A leader tells the retired hosts that it exists. A cluster that was founded on them then refuses every statement.

## What lost, by reasoning

| Option | Why not |
| --- | --- |
| Only ignore the false leader | The cluster serves, but the new machines never join it. |
| Offer the layout, but do not wait | The empty coordinators elect a leader first. One would then bring a log of another history into the real cluster, with the same terms and indexes. |
| Let any host take an offer | The same, and a host that was added after a backup would move the coordinators of the restored cluster. So a host that has copies takes none. |
| Require a flag to found a cluster | It is the only complete answer, but breaks every deployment that follows the manual. A flag that stays in a service file also protects nothing. |
| Let any host's offer stop a cluster with an earlier layout | A host that a restore missed would stop the restored cluster. Only a running leader proves that there are two. |
| Have `up` copy a layout into the new folder | It does nothing for real machines. |

## What remains

Three empty coordinators that are started without `--via`, and hear from nobody, see exactly what the first ones saw at the founding. So they found a cluster, and it takes writes until the real leader reaches it. It is not stopped if its own layout has changed by then. They must be emptied and started again.
