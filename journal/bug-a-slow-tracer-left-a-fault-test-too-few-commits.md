# A slow tracer left a fault test too few commits

- **Showed:** `faults --stalls go_forward` once said "hardly anything was committed", on a machine of 32 cores at a load of about 400. Its logs were not kept.
- **Likely cause:** The test delays each of the leader's sends through one `strace`, and needed 11 commits in 20 s. It gets about 60 with its delay of 5 ms, 11 with 30 ms and 6 with 50 ms, as a tracer that waits for a processor would impose.
- **Fix:** It still runs for 20 s, and then goes on until it has those 11 commits, for at most a minute. Every read is checked as before, and too few commits still fail it.
