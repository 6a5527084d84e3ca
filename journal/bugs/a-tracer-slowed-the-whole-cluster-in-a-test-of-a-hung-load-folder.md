# A tracer slowed the whole cluster in a test of a hung load folder

- **Showed:** `faults --faults 20 --clusters 4 --seed 150101 --only 'block_result_port|lose_coordinator|hang_load_folder|hang_logs|fail_again'`
  said that a reader got "SSL error: unexpected eof while reading", on 32 cores at a load of 350.
  No server closed anything: the record has `gave_up`. The client shut its own socket after 40 s, during `hang_load_folder`.
- **Cause:** The test. It hung the folder with one `strace` on all 23 processes, which stops every call of every thread, whatever its file.
  So the whole cluster waited for one process to get a processor, and the leader was held up for as long as 6 s at a time.
  With that tracer, no load and nothing hung, at a load of 160, the median read took 0.63 s instead of 0.04 s, and a write 1.3 s instead of 0.05 s.
  Release 0.2.1 is the same (0.66 s and 1.4 s). The tracer waited for a processor for 26 s of 33.
- **Fix:** The folder is served through FUSE, and its server stops answering. Calls on it wait in the kernel, as on a dead server, and no other call is touched.
  The loads, the clients, the limits, the checks and the faults that a seed deals are unchanged. "Every call" now includes listing, `fstat` and closing.
- **Cost:** That fault needs `/dev/fuse`.
- **Not changed:** `hang_logs` still has one tracer on every process, and can fail in the same way on a machine that is starved.

## An independent review

It found that the old staging was wrong, and that the new one is as strict.

- **The record of the failure:** The median read went from 0.04 s to 1.3 s as soon as the tracer attached, and to 22 s later on. Logins and the smallest queries slowed with it.
  The same cluster slowed again under the tracer of `hang_logs`, with no load hung, and was back at 0.06 s when that one left.
- **The control, repeated** at a load of 180, with nothing hung: a read took 0.05 s before the tracer, 0.54 s under it and 0.04 s after. The tracer waited for a processor for 27 s.
- **As strict:** No limit, wait, client, check or draw of the seed changed. All 23 processes see the mount. The four variants pass with the fixes, two to a cluster (seed 171301).
  Both variants of "reads" fail on 0.2.1, and both with readers alone on 0.2.0, because the cluster is called healthy.
- **Nothing else is touched:** The server imports only the standard library, and opens `/dev/fuse` only in this fault, which no pattern of CI deals.
  A trial that was killed during the hang left no process and no mount.
- **Not shown:** Neither staging was run again at a load of 350. The review had no build from before [the folder's own threads](a-hung-load-folder-stops-queries-of-other-tables.md).
  It only read the author's log of an older build, in which the new staging stopped all service for 101 s.
- **Not explained by this:** In the same run, on another cluster and with no tracer, the streamer waited 60.2 s during `lose_coordinator`.
