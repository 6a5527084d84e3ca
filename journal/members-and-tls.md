# Members and TLS

A peer used to need only the cluster's id, which was in every log and travelled in the clear. An hour of
[garbage](outside-suites.md) showed what that allows: one forged call stopped a segment, and another the coordinators.
[security.md](../docs/security.md) says what is protected now. This is why it is built as it is, and what it costs.

## A keyed handshake, and then TLS

Only the last of these was built. The others were set aside by reasoning.

| Option | Why not |
| --- | --- |
| Mutual TLS alone | `up` and trusted networks would pay for encryption or have no proof at all, and any stranger could make a segment sign and parse. |
| A secret sent in the greeting | It is handed to whoever takes a stopped process's port, and can be replayed. |
| An HMAC inside TLS, bound to the session | Sound, but strangers still reach TLS. |
| **An HMAC of two nonces, and then mutual TLS if the cluster encrypts** | |

The proof covers the address that was dialled. Half of a host's ports stand empty for tail mirrors, and members keep dialling the port
of a dead copy. Without the address, anyone on that machine could take such a port and have a member answer another port's challenge,
with no need to touch the network. The price is that no proxy can stand between members.

A standby passes a client's TLS through instead of ending it, so there is one certificate that names all three coordinators.
That saves the standby from decrypting and encrypting again.

Where clients are offered TLS they must use it, and a plain `up` does not offer it: libpq prefers TLS, so an offer alone would
put every local load through it.

## What a connection costs

`Link::send` writes on the caller's thread, which saves a wake-up for each batch. tokio-rustls's stream would have needed a writer task,
so it only shakes hands, and the link then keeps the rustls session behind a lock, taken for 64 KiB at a time.

With 1,000 connections to one host process, by its anonymous resident memory and its CPU time, at a load average near 200:

| Each connection, at the listener | Proof alone | With TLS |
| --- | --- | --- |
| Memory, after a small call | 6.8 KiB | 11.0 KiB |
| Memory, after a call of 200 kB | 7.0 KiB | 12.4 KiB |
| CPU to connect and answer one call | 0.05 ms | 0.6 ms |

So with a connection each way to 191 other segments, TLS adds about 2 MiB to a segment, and with a thousand, 10 MiB (reasoned, not measured).
We had guessed 0.3 ms for a handshake, and first measured 3.0. Both the default key and the default key exchange were on P-384, for which ring has no fast code.
Keys on P-256 made it 1.2, and X25519 0.6. The figures for the close below are from before that.

5,000 silent strangers on that port left it with 2,524 open files (an eighth of its limit, and its own) and 4.3 MiB more, at 20 µs each.
On a standby's SQL port they first took it to 158 MiB, because each got two zeroed buffers of 64 KiB. Those now grow with the traffic.

## What TLS costs the close and COPY

`bench/benchmarks/close.py --rows 100000000 --seed 1 --draw 7 --decks 30 --idle-sessions 260`, without and with `--secure` (passwords, and TLS for clients
and members), in turn, at 09fa00f. One machine of 32 cores ran the clients too. Every answer was right. It is a virtual machine, and its host was
busy during some runs, so each has the time for which its cores waited, over the whole run of about 340 s.

| Pair | Queries/hour, plain | With TLS | COPY of 10 GB, MB/s, plain | With TLS | Core-seconds waited |
| --- | --- | --- | --- | --- | --- |
| 1 | 238,524 | 228,355 | 441 | 408 | 83, 92 |
| 2 | 238,602 | 209,151 | 460 | 319 | 28, 139 |
| 3 | 241,539 | 245,156 | 512 | 421 | 18, 9 |
| Median | 238,602 | 228,355 | 460 | 408 | |

By the medians, TLS costs the close 4% and COPY 11%. The close's figure is within the noise: TLS was faster in the one quiet pair, and
its slow run was the most disturbed. COPY was slower in all three, by 18% in the quiet pair; it is encrypted from the client, to the primary, and
again to the mirror. The 99th percentile of short queries rose in all three, from 60-74 ms to 127-168 ms. We have not found out why.
