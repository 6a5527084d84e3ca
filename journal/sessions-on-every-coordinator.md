# Sessions on every coordinator

All sessions ran in the leader's process, and a standby only forwarded bytes. So the leader's death ended all 300 of them, wherever they had connected, and
took their temporary tables and running reads along. [protocol.md](../docs/protocol.md) has the argument for what replaced this, under 14.

## Two ways

**Forward and replay.** The standby goes on forwarding, notes each SET and PREPARE, and repeats them on the next leader. Sessions stay in one process, so limits, cancel and the views need no change.
But the standby has to end the client's TLS and follow both sides of the protocol, including which SETs a rollback undid. And a query's snapshot, checkpoints and fingerprints die with the leader,
so a read that is streaming could go on only if those were copied to the standby too.

**A remote handle.** Each coordinator binds, plans and delivers, and asks the leader for the little that must be single. A lost leader is then just one more reason to run an attempt again,
and [resumption](keeping-finished-work.md) does the rest. We chose this.

The replay was not built. Between failures it could at best cost what plain forwarding does, so that was measured in its place (708552a5, against 6ab1cfab).

    bench/benchmarks/coordinators.py --rows 30000000 --seed 41 --decks 12

The machine had 32 cores and nothing else to do, and the cluster was 4 hosts x 2 segments on loopback. Each figure is the median of three alternating runs, with the range where it matters.

| | Before: leader | Before: forwarded | After: leader | After: standby | After: all three |
| --- | ---: | ---: | ---: | ---: | ---: |
| `SELECT 1`, µs | 889 | 1,006 | 997 (827 to 1,150) | 611 | |
| A look-up, µs | 1,416 | 1,490 | 1,452 (1,390 to 1,735) | 1,346 | |
| A count on every segment, µs | 2,050 | 2,327 | 2,305 (2,037 to 2,537) | 2,250 | |
| An insert, µs | 4,265 | 4,530 | 4,932 (4,193 to 5,333) | 4,525 | |
| The close, thousands of queries an hour | 892 (833 to 925) | 883 (879 to 933) | 883 (849 to 919) | 889 (879 to 961) | 861 (813 to 969) |
| Its short queries: median, ms | 14 | 14 | 14 | 14 | 14 |
| Its short queries: 95th percentile, ms | 34 (32 to 43) | 52 (43 to 61) | 41 (41 to 51) | 72 (49 to 81) | 42 |
| The leader's processor seconds | 5.7 | 5.7 | 6.0 | 0.6 | 2.5 |

No answer was wrong. The close did not change beyond its noise, and the leader's work now divides by three. A standby is quicker than the leader for a small read, because its own question is the majority that confirms the leader.

**The leader's own clients may be slower.** The medians are 3 to 16% higher. But the two slow runs were those in which the machine waited 6 and 11 s for its processors, and in the one quiet pair the builds were within 3% of each other.
Three runs do not settle it. The short queries' 95th percentile was also higher in the median, by 7 ms on the leader and 20 on a standby. On a real network a standby pays two round trips for a read where the leader pays one, and about six for a write. That was not measured.

## Losing the leader's host

    PGLOADBALANCEHOSTS=random python bench/robustness/faults --close '--rows 3000000 --decks 20'

This ran once, on a debug build, with 40 clients spread over the coordinators and a load of about 170 from other work. These are the seconds in which no recorded client got a read, and a commit.

| The leader's host is | During the close | Without it: median and worst of three |
| --- | --- | --- |
| killed | 1.7, 3.0 | 1.7 and 1.8, 3.0 and 3.0 |
| paused | 1.7, 3.1 | 1.8 and 1.8, 3.0 and 3.0 |
| cut off | **20.5, 22.6** | 1.8 and 3.4, 3.1 and **4.7** |

No answer was wrong. No session on another coordinator ended, and no reader there saw an error, even in the 20 s.
**That cut missed the 4 s by far.** No election was won for 19.6 s, and service followed within a second of it. The cut came ten seconds after the former leader had woken from a pause, so the likeliest cause is that
[the stretched limits](slow-or-dead.md) were still long. That is not proved, and it is not mended.

## Choices

- **One path for both sides.** The leader has a link to itself, over which a request is a function call. So every test on the leader also runs the standbys' code, apart from the socket.
- **Leases are listed, not released.** Calls can overtake each other and connections break, so a release could arrive before its request. A renewal that lists what is live needs no order.
- **Snapshots are not leases.** A lease would end with the term, just when a long read needs it. A standby reports only its oldest snapshot, and a new leader waits to hear it. The price is that files are reclaimed 30 s late after a coordinator dies.
- **The binder binds twice** rather than hold ranges of ids. Ranges of transaction ids would have had to count as open, and ids from one leader must not be committed under the next. Only DDL and the functions on transaction ids pay.
- **A running query is admitted again**, and starts from its checkpoint. It could have gone on, but the new leader would not know of its memory. The leader's host has segments, so most queries lose one anyway.
- **Forwarding stays**, for cluster version 1 and for a standby that is cut from a primary. Without it, the first address in every DSN could be a coordinator that answers logins and no queries.

## Spreading the clients

**`dsn` does not spread them.** libpq tries addresses in order unless the DSN says `load_balance_hosts=random`, and psql 15 refuses a DSN that says so. `status` therefore also prints `balanced_dsn` and `jdbc_url`, which do spread.
Two ways of steering from the server were rejected. Refusing a login with `57P03` sends libpq to its next address, but fails a client that has only one. With `target_session_attrs=prefer-standby`, a coordinator could attract clients by claiming to be a hot standby, but that is a lie which turns away those who ask for `read-write`.

## What went wrong

- **Reads could go back in time.** A standby pinned the commit that the leader named, or a later one. But it can apply a commit before the leader does, and a later read elsewhere then lacked it. 125 random faults did not show this; an independent review found it.
  A staged failure then showed it in two runs of eight, and three other ways of staging it never did. Such a standby now waits for the leader.
- A standby that is cut from a host without a coordinator used to be no concern of its clients. The leader now moves the primaries off that host by choice. Between the two standbys' hosts there is no such choice, and one of them ends its sessions.

## How it is checked

Sixteen bugs were planted, and the cluster tests catch fifteen: not waiting for the standby's log, not confirming the term, ignoring the standbys' snapshots, a new leader that does not wait to hear of them, reading on after the locks were lost,
calling a lost commit rolled back, calling it committed, not registering sessions again, two coordinators using one query id, never ending a silent link, dropping a silent standby's temporary tables at once, going on without them, not counting changed rows,
and a handover and a drain that ignore a standby's transactions. Two of those, the ids and the drain, were missed until the tests were made stricter. The last, telling a client that it has rolled back before the leader has heard, is caught only by [holding the message](bugs/checks-that-had-been-weakened.md).
The checker of `bench/robustness/faults` caught the one that it was tried on, the sessions that are not registered again.

Open transactions have since been made to [outlast the leader too](inheriting-transactions.md), with their ids and their running statements.
The simulation has no sessions, so it covers none of the above. Nothing here was run on separate machines, or beside a running process of release 0.1.
