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
