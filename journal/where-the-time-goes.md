# Where the time goes, at 20 billion events

## The question

One machine cannot say this: on 48 separate hosts with 20 billion events, is the close short of processor, held up by its slowest hosts, or waiting?
Each answer calls for different work. The test is the smallest that holds the data: 48 VMs of 2 cores, and one more for the clients.

## The run

The release build of c1ecbd96e, which has no speed work since 0.4.0, ran `kestrel` on 192 primaries and 192 mirrors of 256 MiB, with TLS. It loaded by SQL, ran each query once
alone, and then ran two decks from 40 clients beside the writer. This is one run. The VMs' speeds differ by up to twice, and their network is tunnels that use the same cores.

**The close did 827 queries an hour**, or 435 s a deck. No query failed, the writer's median was 1.8 s, and the peak was 217 MiB. The analysts' answers were not checked.
The clients' record was lost with the machines, so the only waits of single requests are those of queries alone: the short ones took 0.02 to 0.38 s.

`separate_host.py` sampled every machine four times a second, and `time_table.py` made the table. A machine has finished when it has spent 95% of its processor time in the phase.
The shares are of all 96 cores, up to the moment when 90% of the machines had finished. *Stolen* is time that a VM waited for its own host.

| Phase | Seconds | Half; 90%; last | Computing % | Kernel % | Stolen % | On disk % | Waiting % | Idle %: median; least | GB sent; read; written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load shipment | 136.1 | 128.7; 129.3; 129.7 | 24 | 39 | 11 | 0 | 26 | 27; 7 | 112; 39; 91 |
| load shipment_event | 240.0 | 145.3; 177.1; 227.9 | 49 | 25 | 9 | 0 | 16 | 36; 1 | 265; 465; 531 |
| load invoice_line | 329.5 | 311.5; 312.9; 313.8 | 27 | 36 | 13 | 1 | 24 | 26; 5 | 167; 670; 81 |
| load payment | 267.1 | 257.5; 258.4; 260.0 | 11 | 18 | 8 | 1 | 61 | 63; 39 | 66; 540; 42 |
| customer_reach | 6.6 | 6.4; 6.5; 6.6 | 23 | 25 | 11 | 1 | 39 | 42; 10 | 5; 14; 0 |
| dozen_joins | 6.7 | 6.4; 6.5; 6.7 | 28 | 27 | 11 | 1 | 33 | 35; 8 | 4; 27; 0 |
| dwell_time | 17.7 | 11.8; 14.5; 16.8 | 48 | 30 | 4 | 1 | 17 | 30; 1 | 0; 56; 62 |
| top_shipper_trend | 1.9 | 1.8; 1.9; 1.9 | 29 | 27 | 11 | 1 | 33 | 32; 11 | 1; 6; 0 |
| revenue_rollup | 3.8 | 3.4; 3.6; 3.8 | 31 | 29 | 13 | 1 | 26 | 31; 10 | 3; 9; 0 |
| contract_accrual | 14.1 | 12.1; 13.1; 13.5 | 34 | 28 | 12 | 0 | 26 | 30; 7 | 9; 56; 0 |
| rebate_threshold | 33.0 | 30.4; 31.4; 32.1 | 32 | 26 | 9 | 1 | 32 | 35; 12 | 32; 78; 1 |
| unbilled_deliveries | 8.7 | 7.8; 7.9; 8.2 | 30 | 25 | 9 | 1 | 36 | 40; 13 | 5; 46; 0 |
| history_by_industry | 10.4 | 8.0; 9.5; 10.3 | 34 | 16 | 6 | 1 | 44 | 48; 18 | 1; 61; 0 |
| receivables_aging | 14.8 | 11.8; 12.9; 14.3 | 37 | 22 | 7 | 1 | 33 | 37; 11 | 8; 36; 0 |
| close | 871.0 | 830.0; 833.6; 834.7 | 34 | 26 | 9 | 1 | 30 | 32; 6 | 424; 2107; 549 |

Sending is not a counter of its own. In a profile of one host during the close, the threads that send and receive took 11% of the cores and the tunnel 10%.
Workers took 31% in our code and 13% in the kernel, and 29% was idle.

## The limit

This counts a deck's work from the plans' actual rows, at costs that are assumed and not measured on these VMs.

| Work | A deck has | Each costs | Processor seconds |
| --- | ---: | ---: | ---: |
| Values that are decoded or tested | 440 billion | 0.5 ns | 220 |
| Rows that pass a join, a grouping or a window; a sort counts five times | 230 billion | 2 ns | 460 |
| Bytes between hosts, [at the least](the-least-to-move.md) | 71 GB | 2.5 ns | 180 |

That is 860 processor seconds, or **9 s a deck** on 96 cores. The deck took 48 times as long, in three factors:

| Factor | Times | Why |
| --- | ---: | --- |
| Idle | 1.4 | The median host idled 32%. |
| Kernel and stolen time | 2.0 | Messages, spills, the scrub and the tunnels. |
| Our own code | 17 | 14,200 processor seconds, or 60 ns for each of those rows. |

The load took 998 s. It makes 310 billion values, and at an assumed 10 ns to generate and encode each, that is 32 s on 96 cores. Writing 750 GB at the 47 MB/s a host
that the events' load reached would take 330 s, but no host waited for its disk, so that is not the disks' limit. The disks were not measured alone.

## Why the last were last

- **A query with a large motion has no tail, because all wait together.** Half and the last finish within a second or two, while a third of the cores idle.
  For nearly every operator the slowest segment took twice the mean, with the same rows. So the wait is for slower machines, through the motions' credit.
- **Without a motion the tail shows.** The events' load ended on half the hosts after 145 s, and on the last after 228 s. That host spent 341 processor seconds on what took the quickest 173.
  `dwell_time` is the same, at 11.8 s against 16.8.
- **In the close two hosts set the pace**, at 6% idle. One was slow, and the other had the leader, which takes 11% of its cores, mostly for heartbeats.
  No read moved to a mirror to relieve them: see [uneven hosts](uneven-hosts.md#long-queries).
- **The load of `payment` waits for something else.** Even its busiest host idled 39%.

## What that calls for

1. **Less work, first.** Our own code is the largest factor by far. Weighted by the deck, `rebate_threshold` is 66 s, `history_by_industry` 42, `dozen_joins` 40, `dwell_time` 35, `receivables_aging` 30,
   `contract_accrual` 28, `customer_reach` 26 and `revenue_rollup` 23. The profile is flat: scattering rows into pages is the largest function, at 2%.
2. **Fewer and cheaper moves.** A deck sent 210 GB, three times the least. Three queries redistribute their facts to meet 20 million shippers.
3. **Fewer spills.** `dwell_time` spills 472 MB on each segment, though a shipment's events lie together. Its key ranges would have 2 million rows, and `MAX_RANGE_ROWS` allows 256,000.
4. **The scrub** made about four fifths of the 2,107 GB that the close read.
5. **Balance**, which can give 1.4 times at most.

## The second question

What do the first changes to scans, operators, motions, admission and the balancer gain at this size, and does any of them lose here? The test is the same.

The release build of d92c1cb69 ran on 48 new VMs, so the two runs differ by their machines too. **The close did 1,610 queries an hour**, or 224 s a deck: 1.9 times the first run, and 25 times the limit.
The load took 441 s, against 998. No query failed, and the peak was 219 MiB. The last row is the same two decks again with `mirror_reads` off.

| Phase | Seconds | Half; 90%; last | Computing % | Kernel % | Stolen % | On disk % | Waiting % | Idle %: median; least | GB sent; read; written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load shipment | 57.0 | 35.3; 42.2; 54.1 | 28 | 35 | 11 | 0 | 26 | 43; 0 | 83; 13; 90 |
| load shipment_event | 256.8 | 144.0; 187.0; 244.5 | 44 | 25 | 8 | 0 | 22 | 41; 2 | 282; 104; 568 |
| load invoice_line | 80.3 | 61.2; 64.1; 76.4 | 45 | 27 | 8 | 0 | 19 | 32; 1 | 108; 17; 80 |
| load payment | 31.7 | 25.0; 26.0; 29.4 | 37 | 32 | 9 | 0 | 22 | 35; 5 | 55; 0; 41 |
| customer_reach | 5.1 | 5.0; 5.1; 5.1 | 21 | 17 | 6 | 0 | 57 | 59; 12 | 4; 1; 0 |
| dozen_joins | 5.3 | 4.8; 4.9; 5.1 | 24 | 18 | 5 | 0 | 53 | 57; 7 | 2; 13; 0 |
| dwell_time | 9.3 | 5.7; 7.0; 9.0 | 54 | 20 | 4 | 0 | 22 | 38; 3 | 0; 42; 0 |
| top_shipper_trend | 1.7 | 1.6; 1.7; 1.7 | 24 | 22 | 7 | 0 | 47 | 48; 12 | 1; 1; 0 |
| contract_accrual | 9.6 | 7.8; 8.4; 9.2 | 35 | 29 | 9 | 0 | 27 | 36; 5 | 9; 22; 0 |
| rebate_threshold | 22.0 | 20.2; 20.9; 21.3 | 35 | 26 | 8 | 0 | 32 | 36; 4 | 28; 11; 2 |
| unbilled_deliveries | 6.1 | 5.5; 5.7; 5.8 | 32 | 24 | 6 | 0 | 37 | 43; 9 | 5; 22; 0 |
| history_by_industry | 10.8 | 6.1; 7.7; 10.3 | 49 | 14 | 3 | 0 | 34 | 53; 4 | 0; 33; 0 |
| receivables_aging | 11.5 | 8.0; 9.3; 11.0 | 45 | 21 | 6 | 0 | 27 | 41; 4 | 8; 7; 0 |
| close | 449.6 | 418.7; 424.0; 426.1 | 42 | 24 | 7 | 0 | 27 | 29; 7 | 318; 543; 146 |
| close, primaries only | 654.3 | 620.2; 625.1; 628.5 | 31 | 19 | 6 | 0 | 43 | 46; 1 | 332; 469; 65 |

| Waits in the close, in seconds | Median | p95 | Slowest 1% |
| --- | ---: | ---: | ---: |
| Short queries | 0.69 | **6.3** | 9.5 |
| Medium | 38 | 243 | 264 |
| Heavy | 247 | 369 | 376 |
| The writer | 1.6 | 4.8 | 8.1 |

The long queries spent four fifths of their waits in admission's queue. The short queries' p95 is worse than the 4.3 s of 0.4.0, perhaps because more long queries now run at once.

All 200 answers were the same in both closes. Each of the 16 queries also gave the same answer with the 15 new rules off. None was checked against another engine or build.

### What each change gave here

Each figure is of one run, and a query alone varies by about a fifth.

| Change | Without | With |
| --- | ---: | ---: |
| [Reading mirrors](uneven-hosts.md#long-queries), in queries an hour | 1,105 | **1,610** |
| The new rules together, in seconds alone: `revenue_rollup` | 3.1 | 1.4 |
| `customer_reach`; `dozen_joins` | 6.7; 6.6 | 4.7; 4.8 |
| `contract_accrual`; `receivables_aging`; `rebate_threshold` | 11.9; 23.3; 25.7 | 9.5; 18.5; 21.9 |
| `unbilled_deliveries`; `dwell_time` | 5.6; 6.9 | 6.5; 8.0 |
| **`history_by_industry`** | **6.5** | 12.4 |
| Against the first run: the three loads with a motion, in seconds | 733 | 169 |
| The events' load, which has none | 240 | 257 |
| GB read and written by the close | 2,107; 549 | 543; 146 |

The rules ran with the query's first run and off with its second, so the page cache favours *without*.
`history_by_industry` lost by scanning 20 billion keys to thin 20 million shippers. `named_keys` now declines that, and [key ranges](clustered-keys.md) now grow with the table. Neither has been run at this size.

I had reckoned that balance could give 1.1 to 1.25 times, and nearly left it alone. It was the largest single gain, because this time the leader's host was also one of the slowest.

### What stands in the way

- **The leader's host still sets the pace.** It idled 7%, the next host 14%, and the median 29%. Its load was still moving away as the close ended, since shares start from nothing and follow some 80 long queries.
- **A query alone leaves a third to a half of the cores idle**, because nothing but a scan in rounds moves within a query.
- **The events' load is one slow host's.** Half the hosts had finished after 144 s of 257.
- **Our own code takes 9,000 processor seconds a deck**, down from 14,200, and ten times the limit's 860. No function has over 4% of the profile.
  The plans say where: `rebate_threshold` moves and sorts 2.5 billion rows, and `receivables_aging` groups and joins 3.3 billion through spill files.
- **A deck still sends 159 GB**, against the least of 71.

## The third question

Does balancing by the hosts' measured speeds bring the idle share down where the speeds really differ? What do writes in rounds cost the load, and what does a machine's loss at peak cost the close?
One machine cannot say, since its hosts share their cores. The test is the same, with one more close in which a machine is destroyed.

The release build of eadd6e4ef ran on 48 new VMs, which have AVX-512. **The close did 2,015 queries an hour**, or 179 s a deck: 20 times the limit, and 1.25 times the second run on other machines.
The load took 338 s, so rounds cost nothing that shows. The peak was 217 MiB. Each row is one run.

| Phase | Seconds | Half; 90%; last | Computing % | Kernel % | Stolen % | On disk % | Waiting % | Idle %: median; least | GB sent; read; written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load shipment | 36.7 | 32.5; 34.0; 34.8 | 30 | 37 | 10 | 0 | 23 | 26; 2 | 80; 9; 88 |
| load shipment_event | 192.9 | 118.8; 152.4; 184.2 | 47 | 27 | 7 | 0 | 19 | 36; 2 | 278; 77; 562 |
| load invoice_line | 73.3 | 66.6; 68.6; 70.1 | 39 | 27 | 9 | 0 | 25 | 29; 2 | 105; 30; 82 |
| load payment | 23.6 | 20.7; 21.2; 21.6 | 36 | 29 | 8 | 0 | 26 | 32; 4 | 38; 4; 39 |
| customer_reach | 4.8 | 4.3; 4.4; 4.5 | 23 | 21 | 9 | 0 | 48 | 54; 19 | 4; 2; 0 |
| dozen_joins | 3.6 | 3.5; 3.6; 3.6 | 30 | 26 | 7 | 0 | 36 | 38; 12 | 2; 13; 0 |
| dwell_time | 7.3 | 5.1; 6.1; 7.0 | 56 | 22 | 5 | 0 | 17 | 27; 3 | 0; 43; 0 |
| top_shipper_trend | 1.6 | 1.5; 1.6; 1.6 | 22 | 25 | 10 | 0 | 43 | 42; 16 | 1; 1; 0 |
| contract_accrual | 8.1 | 7.0; 7.6; 7.7 | 36 | 33 | 12 | 0 | 20 | 23; 10 | 9; 23; 0 |
| rebate_threshold | 15.6 | 14.6; 14.9; 15.1 | 41 | 28 | 9 | 0 | 21 | 24; 6 | 15; 7; 1 |
| unbilled_deliveries | 5.2 | 4.5; 4.6; 4.7 | 33 | 29 | 10 | 0 | 29 | 32; 9 | 5; 20; 0 |
| history_by_industry | 5.1 | 4.3; 4.9; 5.0 | 39 | 21 | 5 | 0 | 34 | 37; 10 | 2; 30; 0 |
| receivables_aging | 8.9 | 6.8; 7.4; 8.5 | 44 | 25 | 8 | 0 | 22 | 33; 6 | 8; 6; 0 |
| close | 359.1 | 342.0; 343.3; 343.8 | 39 | 26 | 8 | 0 | 27 | 27; 20 | 253; 531; 10 |
| close, convoys only if disk-bound | 368.5 | 347.2; 350.6; 353.1 | 40 | 26 | 8 | 0 | 26 | 27; 18 | 260; 566; 70 |
| the same, a machine destroyed at 85 s | 355.0 | 327.3; 330.7; 339.6 | 44 | 29 | 9 | 0 | 17 | 20; 13 | 276; 375; 114 |

| The three closes | First | Convoys only if disk-bound | And a machine destroyed |
| --- | ---: | ---: | ---: |
| Queries an hour | 2,015 | 1,966 | 2,038 |
| Short queries' waits, s: median; p95; slowest 1% | 0.52; **4.7**; 6.1 | 0.51; 3.3; 4.3 | 0.50; 3.4; 4.6 |
| Medium | 24; 187; 214 | 30; 199; 348 | 25; 221; 228 |
| Heavy | 218; 333; 333 | 210; 366; 366 | 201; 327; 327 |
| The writer | 1.1; 3.7; 5.6 | 1.3; 4.3; 7.2 | 1.9; 6.2; 8.3 |

No query failed in those, and all three gave the same answers. None was checked against another engine or build.
The loss cost nothing that shows, but the second close followed a restart and the third did not. The writer's median rose by half.

### What it showed

- **The hosts are now in balance, and all of them idle.** The busiest idled 20% and the median 27%, where they had idled 7% and 29%. So no one host sets the pace any more.
- **A wrong guess: that convoys held the close back.** A few evictions had turned them on, so one to four long queries ran while 30 waited, though no host waited for its disk.
  19996a16e formed convoys only while most large scans were disk-bound. Three to six then ran, and wrote 70 GB where they had written 10, at the same rate and the same idle share. It was removed again.
- **A fourth close does not count.** It had `scan_eviction` off, and every host was restarted before it ended. Two runs of `rebate_threshold` then failed with "temporary files exceed their quota".
  Its waiting queries had all come back at once, to a leader that had measured none. That is a guess at the cause.

### What stands in the way

- **Our own code takes 6,700 processor seconds a deck**, eight times the limit's 860, and the kernel 4,500. No function of ours has over 2.5% of a host's profile.
  Three times 0.4.0's 1,088 would be 110 s a deck. Today's work would take 130 s with no core idle, so neither less work nor less idling is enough by itself.
- **A quarter of the cores wait**, with no host to blame and whether one long query runs or six. What they wait for was not measured. The likely cause is a motion's credit, which ties every host to whichever is slowest at that moment.
- **The events' load is still its slowest host's.** Half had finished after 119 s of 193.
- **A deck sends 127 GB**, against the least of 71.

## The fourth question

What do the idle cores wait for, what does the kernel do, and why do short queries take seconds? On the same machines, how does the close compare with f1b01b6e's, and are its answers the same?
One machine has no tunnels and no uneven hosts, and cannot hold the data. The test is the same, with one load for each build.

Three release builds ran in turn on the same 48 VMs, within two hours and with the same two decks: 29178125b, f1b01b6e (0.4.0) and db486d6c7 (0.5.0). Reuse was off.
These VMs were slower than the third run's, and lost 10 to 13% of their time to their own hosts.

**0.5.0 did 1,560 and 1,569 queries an hour, and f1b01b6e did 850.** That is 1.8 times, and 230 s a deck is 26 times [the limit](#the-limit). The peak was 225 MiB.

| Aim | Measured | Met |
| --- | --- | --- |
| Three times f1b01b6e's close | 1.8 times | No |
| A short p95 under 1.5 s | 5.1 and 4.1 s, against 7.0 | No |
| A median idle share under 10% | 24%, against 33% | No |
| A third of f1b01b6e's load | 514 s against 1,117, or 0.46. 29178125b took 417 s, or 0.37. | No |
| A machine's loss changes no answer, and costs at most 15% | The same answers, and 1,487 an hour, or 5% less | Yes |

The rows are 0.5.0's unless they say otherwise, and each is one run. f1b01b6e's close and 0.5.0's first came straight after their loads. The third close counts the 47 machines that were left.

| Phase | Seconds | Half; 90%; last | Computing % | Kernel % | Stolen % | On disk % | Waiting % | Idle %: median; least | GB sent; read; written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load shipment | 44.4 | 40.1; 41.7; 42.1 | 32 | 27 | 13 | 0 | 28 | 30; 2 | 80; 9; 87 |
| load shipment_event | 317.6 | 207.6; 259.1; 303.7 | 45 | 20 | 9 | 1 | 25 | 37; 7 | 353; 108; 677 |
| load invoice_line | 101.1 | 91.2; 93.0; 96.0 | 36 | 23 | 13 | 0 | 29 | 30; 3 | 107; 4; 83 |
| load payment | 35.6 | 32.0; 32.7; 33.4 | 31 | 23 | 11 | 0 | 35 | 40; 4 | 39; 5; 39 |
| contract_accrual | 12.8 | 11.2; 11.9; 12.4 | 29 | 24 | 14 | 0 | 32 | 36; 5 | 9; 14; 0 |
| customer_reach | 3.8 | 3.8; 3.8; 3.8 | 28 | 20 | 12 | 0 | 40 | 44; 11 | 2; 3; 0 |
| dozen_joins | 4.2 | 4.2; 4.2; 4.2 | 32 | 23 | 12 | 0 | 33 | 35; 9 | 2; 8; 0 |
| dwell_time | 10.5 | 7.6; 8.9; 10.2 | 59 | 19 | 8 | 0 | 14 | 24; 3 | 0; 40; 0 |
| history_by_industry | 7.9 | 6.1; 7.0; 7.9 | 40 | 17 | 8 | 0 | 34 | 40; 21 | 3; 14; 0 |
| rebate_threshold | 21.2 | 19.1; 20.0; 20.6 | 38 | 27 | 14 | 0 | 21 | 21; 9 | 16; 14; 10 |
| receivables_aging | 18.0 | 13.4; 15.9; 17.4 | 39 | 26 | 12 | 0 | 23 | 29; 5 | 12; 17; 5 |
| top_shipper_trend | 1.6 | 1.6; 1.6; 1.6 | 30 | 26 | 13 | 0 | 31 | 32; 11 | 1; 1; 0 |
| unbilled_deliveries | 6.1 | 5.2; 5.4; 5.9 | 36 | 26 | 12 | 0 | 26 | 33; 10 | 5; 13; 0 |
| first close | 461.6 | 442.4; 445.3; 447.4 | 39 | 25 | 13 | 0 | 22 | 24; 10 | 260; 718; 43 |
| second close | 459.0 | 436.7; 440.7; 442.5 | 40 | 25 | 12 | 0 | 23 | 24; 11 | 263; 416; 54 |
| third, a machine destroyed at 87 s | 484.2 | 458.9; 461.2; 465.2 | 41 | 25 | 12 | 0 | 22 | 23; 11 | 274; 431; 59 |
| 29178125b: close | 431.3 | 408.0; 411.7; 412.5 | 42 | 26 | 11 | 0 | 21 | 21; 11 | 273; 629; 26 |
| f1b01b6e: load shipment | 167.0 | 157.7; 158.7; 159.8 | 20 | 31 | 14 | 0 | 35 | 37; 6 | 113; 46; 91 |
| f1b01b6e: load shipment_event | 258.9 | 228.8; 236.9; 244.3 | 44 | 20 | 8 | 1 | 27 | 32; 3 | 320; 533; 630 |
| f1b01b6e: load invoice_line | 354.5 | 333.6; 335.2; 338.4 | 25 | 33 | 12 | 1 | 29 | 31; 10 | 168; 717; 80 |
| f1b01b6e: load payment | 307.2 | 291.1; 295.1; 296.1 | 10 | 17 | 11 | 1 | 60 | 64; 28 | 67; 619; 42 |
| f1b01b6e: close | 847.5 | 799.7; 808.2; 820.9 | 33 | 26 | 10 | 1 | 30 | 33; 6 | 439; 2153; 391 |

| Waits, s: median; p95; slowest 1% | f1b01b6e | First close | Second | A machine destroyed |
| --- | ---: | ---: | ---: | ---: |
| Short queries | 0.99; 7.0; 10.5 | 0.86; 5.1; 7.7 | 0.73; 4.1; 5.4 | 0.88; 5.7; 7.1 |
| Medium | 105; 547; 657 | 52; 247; 279 | 20; 219; 235 | 24; 219; 241 |
| Heavy | 437; 736; 812 | 213; 390; 441 | 232; 384; 459 | 270; 431; 455 |
| The writer | 2.3; 4.7; 5.8 | 2.1; 6.3; 8.0 | 2.0; 6.0; 7.6 | 1.8; 5.5; 8.4 |

Disks stalled for seconds in every load, and hosts lost their primaries for it.

- **f1b01b6e's load of the events failed.** It started over three times or more, and filled the disks. Its row is a second try in five statements, and the 1,117 s leave the first try out.
- 0.5.0's load of the events lost hosts twice, and went on. It took 318 s, where 29178125b's undisturbed one took 213.
- One host also lost its primaries 26 s into 0.5.0's first close, so eleven queries ran again.

### The answers

No query failed, and **all 200 answers were the same in all seven closes** of the three builds. DuckDB worked out 164 of them over just the shipments that each can read, and those were right.
They are the short queries, `on_time_by_route`, `revenue_rollup`, `customer_reach` and `dozen_joins`. Fifty have no rows, since at this size most of the shippers that they name have no shipments.

### What the idle cores wait for

They wait for **whichever host is slowest just then**, and that keeps changing. These figures are of 0.5.0's first two closes.

- In 93 and 94% of the half-seconds, some host idled under 5%. Over the whole close none idled under 10%.
- In a typical two seconds the worst VM lost 53 to 55% of its time to its own host, and the median VM 8%. Such spells lasted from ten seconds to minutes.
- At least 35 of the 48 hosts were the busiest at some time. The leader's idled 15% in all.
- The guests' scheduler is not the cause. With 29178125b, counting the runnable threads at random moments predicted each host's idle share to within 7 points.

More long queries at once fill some of the gaps. The cores idled 28 to 31% while one ran, and 11 to 13% while four or more did. Convoys and memory often allow only one or two.

| 29178125b, one close each | Queries an hour | Median idle % | GB written | Short p95, s |
| --- | ---: | ---: | ---: | ---: |
| As it is | **1,669** | 21 | 26 | 6.7 |
| `scan_eviction` off, so no convoys | 1,509 | 23 | 123 | 4.8 |
| `threads_per_segment = 1`, after a restart | 1,611 | 26 | 32 | 4.5 |

Without convoys five heavy queries ran together, spilled more, and then all waited for one host. So admission was left alone.

### What the kernel does

This is a minute of one host, in the close without convoys. It idled 28%, and our own code took 37%.

| Work | % of the cores |
| --- | ---: |
| The tunnel and its virtual socket | 15 |
| Interrupts in our threads, which probably include stolen time | 7 |
| Our system calls: sockets, reads, spills and the page cache | 8 |
| Page faults | 1 |
| The guest's search for idle pages | 1 |

The host sent 2,200 packets a second, and **about a fifth were TCP's keep-alives and their answers**. It has 2,300 connections, and both ends probe an idle one every 5 s.
Probing warm connections less often might save 3% of the cores. It was not tried on the VMs, and would change how soon a dead peer is found.

### Why short queries take seconds

**The p95 is the close's opening.** In 0.5.0's first two closes, the eight slowest short queries all began in the first 3 s, and no short query was queued for even 0.1 s.
About 40 begin in the first 5 s, beside the medium ones. The dearest, `carrier_scorecard`, takes 0.26 s alone. Those that began after 10 s had a p95 of 1.9 and 2.6 s.

At this size a query of a second on each segment counts as short too, and the workers' handicap stops growing at 50 ms. So a query of 0.1 s does not pass one of 1 s.
Lifting that cap for short queries is a change of three lines. It was not measured, and so was left out.

### What stands in the way

- **Work.** Three times f1b01b6e is 141 s a deck. A deck keeps the cores busy for 176 s: 8,700 processor seconds outside the kernel, 5,500 in it, and 2,600 stolen. f1b01b6e's took 13,300, 10,400 and 4,100.
- **[The last cuts](less-work-at-depth.md) do not show in the close.** 29178125b was 6% quicker than 0.5.0, an hour earlier and with less stolen time. Alone, `customer_reach` fell from 6.4 s to 3.8, and five heavy queries rose by 8 to 23%.
  One run each, on machines whose speeds drift, cannot tell a small gain from a small loss.
- **A query keeps its copies and partitions**, while the slowest host changes within it. Taking over a slow host's work within a query could give 1.3 times at most.
- **Queries still run again for want of memory**, up to 29 s into their work. There were five or six in a close of 29178125b. With [less code resident](resident-code.md) there were none, three and two. What holds the memory was not found.
- **A deck sends 131 GB**, against the least of 71.

No query ran out of temporary disk, but no host was restarted amid a close.
