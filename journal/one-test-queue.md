# One queue for all tests

## The problem

CI took 33 to 44 minutes on 32 cores, and failed by chance. The aim is 15 minutes, with every case kept and no retry added.
The suites ran one after another, the reproductions had 11 threads though they mostly wait, every cluster sized itself for 32 cores,
and the test of upgrades compiled the workspace again.

## The roofline

Fifteen minutes of 32 cores are 28,800 processor seconds. These figures are from 12 cores of an AMD EPYC whose other 20 were compiling.
Each test had a process namespace of its own, so its detached servers count.

| Part | Cases | Seconds, summed | Processor seconds | Built with |
| --- | --- | --- | --- | --- |
| Reproductions of bugs | 692 | 11,100 | 5,400 | opt-level 3 for 140; the rest are scaled from level 1 |
| `sql` | 211 | 5,800 | 8,750 | the longest at 3; 13 modes of the scripts are estimated |
| `cluster` | 314 | 2,700 | 2,400 | 3 |
| Fault checks | 3 | 380 | 1,100 | 3 |
| Fuzzer | 3 | 220 | 530 | 3 |
| Unit tests, golden plans, doc tests | 1,012 | 640 | 420 | 3 |
| Data and PostgreSQL's answers for TPC-H and TPC-DS | 2 | 360 | 790 | |
| Linters, from nothing | 1 | | 1,060 | |
| Compiling the workspace and its tests | | | 3,920 | 3 |
| Compiling the dependencies | | | about 1,500, not measured | 3 |

So the run is bound by processor time, and not by waiting. The guess had been the opposite, since the reproductions use half a core each.
No order of the queue can make up for that. The profile is flat: in the `sql` suite, 41% is Ledgerline, 27% the kernel, and the rest Python, DuckDB and libc.

## What was done, and what each part gains

| Change | Gain by itself |
| --- | --- |
| One queue, longest first | The tests' 21,000 seconds overlap about 30-fold, instead of 9 to 20-fold. |
| One build at opt-level 3, instead of one at level 1 and a release build | No release build: about 4,500 processor seconds, by estimate. 140 reproductions took 17% less processor time. |
| The next format is a switch of debug builds | No third build: 480 processor seconds, inside a test. |
| Installs, linters and the TPC references run beside the build | About 2,000 processor seconds move to cores that the build leaves idle. |
| `bugs/run` imports psycopg only when it needs it | 0.35 processor seconds for each of 680 reproductions. |

The release build was there because a future that is nested too deeply fails to compile only with optimisation. The tests' build now has that
optimisation, and clippy checks the code without debug assertions. What CI no longer does is link with LTO.
The optimised tests found a fault at once: dropping the plan of 5,000 EXCEPTs took more stack than the binder kept in hand.

## Lanes

A case is confined to a lane of four cores, so its cluster starts the threads of a small machine. A lane takes cases until their recorded use passes `--load`.

| Option | Outcome |
| --- | --- |
| cargo-nextest | Not used. It has a process for each test, but no order by recorded time, no fractions of a core, and no place for the linters or doc tests. |
| Four cores for each test alone | 21,000 s over 8 lanes is 44 minutes. |
| Six reproductions to a lane, in any order | 691 of 692 gave their verdicts. The other needed 100 runs within 75 s, and now counts its runs. |
| Three tests of `sql` to a lane, whatever they use | Three failed, and the nightly example took 492 s instead of 181. So the recorded use counts, and some cases have lanes of their own. |
| Lanes filled to 0.8 by recorded use | 83 of 84 long cases passed, with the cores 86% busy, and then 74 of 74 others. The fault check with features failed, and now has its own lane. |

Of those three failures, two were fault checks with 7 hosts and with 13 clusters, which missed their deadlines. In the third, spill files were still open
10 s after a recursion timed out. That one passed in a lane that was less full, and its cause is not known.
In the check with features, an operation has 40 s, and one spent 37 s on its 307 commits. It was starved and did not hang. Alone in a lane, the check takes 76 s instead of 175.

A simulation of the queue on 8 lanes, with the costs above and a lane delivering 3.6 cores, gives these times for the tests alone.

| `--load` | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 | 1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds | 954 | 846 | 786 | 734 | 706 | 695 |

With the cores 86% busy, as measured, the tests' 18,600 processor seconds take 675 s. The build comes before them, at an estimated 300 s.
That makes 16 to 17 minutes, which misses the aim.

| Whole run, in a fresh clone | Install and build, s | In all, s | The cases' processor seconds | Failed |
| --- | ---: | ---: | ---: | --- |
| Beside six other builds | 569 | 1,498 | 20,002 | 6 of 2,230: five faults in the code or its files, and the fault check of the archive |
| Beside one other build | 331 | 1,035 | 19,843 | 3 of 2,266, all faults in the code or the docs |
| Beside two other builds | 295 | 1,026 | 19,678 | 3 of 2,267: a ring of imports, and two by chance |

Those were at a load of 0.8. It is 0.65 now, since a failure by chance costs more than a minute does.
One of the two by chance slept 5 s for a long statement to begin, and now waits until it has. The other is [the last below](#failures-by-chance).
The fault check of the archive used all of its four cores, and missed its deadlines, so it has eight now.
The spill files that a recursion left open were [a real fault](bugs/a-recursion-outlives-its-timeout-while-it-spills.md), which the faster build reached.
Builds and cases together take some 26,000 processor seconds, which is 13.5 minutes of 32 full cores. So 15 minutes needs less work, and not a better order.

## What is left to gain

- The 17 modes of the SQL scripts each ask PostgreSQL the same statements, which is 37% of their time, or 1,100 processor seconds. No single statement takes 2 s.
- Two tests of the scripts, with the dump and with views, take 1,100 processor seconds, where another mode takes 230.
- An idle cluster uses 0.1 to 0.2 cores. Over the reproductions' waits, that is about 1,000 processor seconds.
- The unit tests take about 1,700 processor seconds to compile, and 400 to run.

## Failures by chance

**Pause points.** Five reproductions raced for their moments, and were staged again when they lost. A debug build now waits at a named point while a test holds it.
The `fail` crate was the alternative. It is configured from inside a process or at its start, and pauses a whole thread, which stops the other tasks on it.
Most uses of `strace` remain, since they do not aim at a moment: they are the slow or failing disk itself.

**Growth.** Seven reproductions told linear from quadratic work by a `statement_timeout`. They now have the same number of seconds, in processor time of the whole cluster.

**The look-up.** `a_look_up_requests_its_page_of_the_key_index_ahead` was right. A scan noted its first miss only if it had to wait for the footer.
If its thread lost the processor for as long as the disk took, it saw no miss, and did not request the key index ahead.
With each futex call delayed by 30 ms, the test failed five times of five before the fix, and never after it.

**Sockets in a wide cluster.** The check that twelve shuffles at once need no more sockets once found 67 against 66.
Its warm-up was sized for the grid's six columns, but a query that overlaps others picks its head among all 39 segments, and a head has connections of its own.
By arithmetic, 120 queries leave out 1.7 heads on average. The warm-up is now 20 of the same queries for each segment. The extra socket itself was not traced.

**Repeating the new tests.** Two whole runs that had passed failed elsewhere, by three tests that were a few days old. So the 60 or so newest ran twelve times each, in one lane at a load of 0.9 on a busy machine, and 1,115 older ones once.
No older one failed. Two new ones did, and both were faults of the system: [the scrub kept removed files open](bugs/the-scrub-keeps-the-room-of-a-removed-file.md), and a coordinator forgot its kept results a second after it started.
That one failed in every run there, and in none of the whole runs, where the second fell at another step.

**Roles that were not yet home.** "The writers kept the roles from going home" failed once. Its segments had [taken 6 s to start](resident-code.md#when-to-divide), so some had failed over before the test began.
The test noted the roles as soon as the cluster was healthy, when two primaries were still away. They went home a second later, and so the roles never again equalled its note. It now waits until `status` has nothing that is moving.

**An order that the garbage did not know.** The test with garbage on every port once hung at its INSERT. On one coordinator no transaction could begin, though it served reads and the other two took writes.
By reading, a member's garbage had made a valid `get_claims` for a far term, after which that coordinator ignores the grants of every earlier leader. Members are trusted, so the first round leaves out their orders,
but this new one was not on its list. It now is, and the second round still forges it.

**A statement near its limit.** With every rule off, a join of `compiled_functions.sql` interpreted 600,000 calls, at 60 µs each. It passed its 120 s on a machine that was 1.7 times as slow as usual.
Its outer side now has 29 rows instead of 199, which still take every branch of the function.
