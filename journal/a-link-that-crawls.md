# A link that crawls

## The problem

`PGOPTIONS='-c ledgerline.force_mirrors=on' bench/robustness/faults --faults 60 --clusters 4 --seed 2 --grid-width 3` failed once. One host's incoming traffic had been held to 2 Mbit/s
for seven seconds. After that, reads that used one mirror on that host hung, for five minutes in all, until its process was killed. Commits went on and no answer was wrong.

## Finding the cause

The first guesses were reading from mirrors, that day's changes to motions, and a link from the host whose loss seemed to end the hang. All were wrong.

- Each site logs the jobs that took over a second. In a plain scan, those were always the same relay, one of its senders, and the coordinator. In small queries that sender finished, and the relay still waited.
  So the kernel was taking the bytes of one connection, and not delivering them.
- The kernel did not give that connection up after 10 s, so something was getting through. The watchdog did not give the queries up for the same reason: it waits while a link is still sending.
- The machine's default congestion control was BBR. Plain sockets with the same options, behind the same throttle, showed the fault without Ledgerline. `ss -ti` gave `bw:41424bps pacing_gain:1 delivery_rate 609684208bps notsent:773232`
  seconds after the throttle had gone. BBR takes steady loss for a policer, and then sends at the rate that it measured, without probing, for 48 round trips.

| 288 connections, throttled three times for 7 s | Found with over 200 kB unsent, 3 s after a throttle ended | Timed out |
| --- | ---: | ---: |
| BBR | 87 times | 17 |
| Reno | 0 | 0 |

So the bug is as old as the interconnect. Mirror reads only exposed it: they put bulk rows on connections to a process that stays alive through the fault.

## The fix

**Links between processes do not use BBR.** Where it is the default they ask for CUBIC, or Reno if that is not permitted. Any other default is left alone. Clients' connections are not touched.

**A connection that crawls, for whatever reason, is replaced** (`interconnect/src/stalls.rs`). The dialler sends an empty echo on each connection that has unsent data, and every 10 s on one that is merely in use for anything but control messages.
While no reply comes and the connection moves under 1 Mbit/s, it dials the peer again every 2 s and echoes 256 KiB. Three quick trials in a row close the old connection. Its statements are run again, on a new one.

Considered, and not built:

- A limit on how long a byte may wait. On a network that is really full, bytes wait for over a minute, and those queries should finish.
- Having the watchdog close a link whose question goes unanswered. In this failure the sender had often finished, so nobody asked anything on that link.

The regression test holds a live socket to 20 kB/s with `SO_MAX_PACING_RATE`. Without the check its call still hangs after 90 s.

## What remains

A process that does not listen, such as `ledgerline status`, checks nothing. The echo is a new call, so a cluster at version 1 has only the first fix. A network that cannot echo 256 KiB in 250 ms never condemns a connection.
