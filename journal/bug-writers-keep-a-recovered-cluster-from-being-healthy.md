# Writers keep a recovered cluster from being healthy

**Open.** An independent review found it. Build 220bd883 has it too.

**Shows.** Both homes of a segment were killed, two seconds apart, under nine writers whose transactions overlapped. The cluster was not `healthy` 120 s later, though every process ran and the segment had two whole copies.
With one open INSERT it is the same, and it is healthy a second after the COMMIT. No client notices, but an alarm would ring, and `undrain` waits for health.

**Likely cause.** A stand-in has become the primary. The second home can take a role only after a switchover, which rightly waits until no write would be lost. Until then `status` calls that home `syncing`.

**Not tried.** A home that waits only for a switchover could be `up`.

**Test.** `promise/writers-keep-a-recovered-cluster-from-being-healthy.py`.
