# A slow tracer left a fault test too few commits

- **Showed:** `faults --stalls go_forward` twice said "hardly anything was committed", on a machine of 32 cores at loads of 200 to 400.
  It did so a third time on 0712ddd9, at a load of 300. The traced leader was held up for over a second at a time, and there was no election.
- **Likely cause:** The test delays each of the leader's sends through one `strace`, and needed 11 commits in 20 s. It gets about 60 with its delay of 5 ms, 11 with 30 ms and 6 with 50 ms, as a tracer that waits for a processor would impose.
- **Not changed:** Letting it go on until it had its 11 commits was tried and taken back, since that is less strict. No fault of the system was found, though at a load of 110 it made 62 to 65 commits where 220bd883 made 90, in one run each. Run it on a machine that is not starved.
