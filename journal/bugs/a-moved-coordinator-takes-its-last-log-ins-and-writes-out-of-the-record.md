# A moved coordinator took its last entries out of the record

- **Found by** an independent check of a record of requests against the promises.
- **How it showed.** After a move or a retirement, the log-ins and writes of the coordinator's last second were missing from the audit and the history.
- **Cause.** The others copy its books once a second, and nobody reads the folder that it leaves.
- **Fix.** Before its host stops it, it has another coordinator copy its books from its old address. It answers clients until it is stopped, so from then on each log-in and write waits for its own copy. Having the host serve the folder afterwards would cover a dead process too, but the host would first check up to 1 GiB of chunks, and a retired one is stopped by then.
- **Test.** The reproduction of this name.
- **Cost.** The old process runs for up to 5 s longer. One that is dead or paused when it is moved leaves its last second behind, as any lost host does. A peer of an earlier build ignores the old address.
