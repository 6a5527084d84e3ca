# Checking restores against the clients' records

**The problem.** Racks, enforced keys, volatile calls and the archive each had tests, but nothing used them together, and `faults` refused `--racks` with `--features`.

**The design.** Every read of the recorded clients already names the transactions that it saw. So `faults --archive` runs the same two queries on each restored cluster, and judges the result much as a read at that moment.
One rule of reads is left out: a read that begins just after the moment need not have all that the restore has, since a commit gets its time before it is visible.
No client need have read the very state that is restored. It is enough that each read saw a subset or a superset of it.

## What the first runs showed

| Seen | Cause |
| --- | --- |
| Nine restores of ten lacked acknowledged commits, up to 0.35 s old. | The check was wrong. The recorder's clock is monotonic, and the machine's was being slewed by 5 ms a second. No tolerance was added: each moment is now a reading of the system's clock between two of the recorder's. |
| A cursor that called `set_config` for 300 rows got 54000. | A statement may call it 100 times, as in release 0.2. That cursor now reads at most 99 rows. |
| Two seconds after a rack's cut had healed, a standby in another rack ended its sessions with 57P01. | A bug in the cluster. `--archive --only 'lose_rack.*(switch\|cut)'` deals those cuts. |
| `FETCH 300` of a cursor that calls `setval` passed the client's 40 s. | It was an unoptimised build on a busy machine, where those that finished took up to 22 s. An optimised one took 1 to 4 s. The check is unchanged. |
