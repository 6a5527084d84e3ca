# Judging a host by its failed dials

## The problem

Heartbeats and probes keep their connections for ever, and a query's connections close two seconds after it. So a host that could open or accept no *new* connection looked well, while no join or write ended
and `status` said healthy. Names that do not resolve, no free ports and a stateful firewall all did this. Two special probes each covered a part of it: copies probed a host after a dial had timed out, and
coordinators tried each other's ports for results. The first used an open connection if there was one, and so cleared the host at once. It also ignored every error but a timeout. The second missed what only a plain host could not reach.

## Options

| Option | Why, or why not |
| --- | --- |
| Make every probe dial afresh | Not built. It costs a TLS handshake for each probe, and still tries only the ports and pairs that somebody has thought of. |
| Count failed queries against their hosts | Not built. A query has every host in it, and most failures are the statement's own. |
| Report each real dial that fails, and blame the common end | Chosen. Every connection between processes is opened by one function, so no cause needs code of its own. |

## The design

- `interconnect::failed_dials` lists the peers whose last dial failed, and redials them. Without that the evidence would end as soon as the leader had routed around the fault, and the roles would go back.
- The leader confirms a link as broken when its dials have failed for 8 s in which the *processes* at both ends have answered it. A refusal can therefore count, although a dead process refuses too.
- A redial waits 20 s for the handshake, and the 8 s grow by up to 14 on a cluster that runs late. A starved peer's kernel still accepts the connection.
- Broken links join the cuts, one end of each of which is blamed. Links that are not yet confirmed help to choose that end. Otherwise the first link to be confirmed could bench an innocent host.
  They also keep a new leader from giving the roles back while it gathers its own evidence.
- A coordinator that is blamed may be unable to open a link to the next leader. So it remembers the last verdict, and turns its clients away until a link says otherwise.
- The first version would have blamed every host but one when the name server was down for all, and ended sessions that were still being served over open connections. So failures without a common end now move nothing.

The fault rig found one more bug. A coordinator that had just become fit again forwarded, for good, the clients that reached it within a second. It then ran no query, so a later fault of its port went unseen.

## Measurements

Five hosts of two segments in network namespaces, an unoptimised build, and a busy 32-core machine. Each figure is the longest wait of six clients, in one run. Before, some client was never served.

| The host that fails | Its dials are dropped | Dials to it are dropped |
| --- | --- | --- |
| the leader's | 17 s | 19 s |
| a standby's | 17 s | 17 s |
| a plain one | 16 s | 16 s |

Fifteen seconds of that are three dials that each time out.

## What a review changed

- **Connections that break after the handshake.** A firewall that reset each new connection after 2,000 bytes left all six clients unserved for the whole minute, since every handshake cleared the peer. A broken connection now lists
  the peer too, and only an echo of 10 KiB on a new one clears it. The longest wait was then 10 s (a plain host) and 13 s (the leader's). With the packets dropped instead it was 21 s (a standby's) and 23 s (the leader's).
- **Racks.** Three hosts of seven are over 40%, so such a rack was never blamed. And hosts that cannot dial all list the same few peers, which then have more broken links each than the culprits. A rack that has an end of every link now takes the blame.
- **A moment's failure acquitted a host.** With three or four hosts, one unconfirmed link elsewhere made the fault everyone's. Once a host is blamed, only confirmed links can do that.
- **The cost of blame.** Each choice of a host counted all links again, and with the name server down nearly every host is chosen. A priority queue makes the same choices.

## Hosts that come back

In two of six cuts of a rack for 20 s, a standby in another rack ended its sessions about two seconds after the cut had healed. A peer stays listed until a redial works, so the first reports of the hosts that came back
still named peers that they had failed to dial for 15 s. The leader limited that time to how long the *dialled* process had been answering it, and those had never stopped. So the links were confirmed at once,
and the host that two of them shared lost its primaries 0.6 s after the heal. The time is now limited by both ends.

Check-ups had a like gap: a coordinator that had been paused saw no call fail, and so counted the pause as time in which all three had answered. A gap of over 6 s now starts that count again.

Sending the age of each last failure was not built. It needs a new field, and a dial that begins in the cut can time out after the heal.

## A choice stays made

On a starved machine, one cut link cost both of its ends their primaries, 0.3 s apart, and an open transaction was rolled back. The logs do not say why. The second failover came just after two stand-ins had started,
at addresses where earlier ones had been deleted, so the likely cause is dials to those that were still listed as failed. In the simulation, two such unconfirmed links did move the blame to the cut's other end.
Now they are weighed only when there is a cut that the hosts already blamed do not explain.

## What is left

- Connections that open and then stall are still the business of `segment::blocked`, and slow ones of the bandwidth probes. A fault that resets connections only after more than 10 KiB each way is reported by none of them.
- An idle cluster makes no dials of its own accord, so neighbours and coordinators make one now and then. A fault of some other single link shows with the first query that uses it.
