# Slow clients held up another stream's row of two megabytes

- **Found by** an independent test of the fix.
- **How it showed.** With a quarter of the coordinator's memory claimed, each client that trickled a row of over 1 MiB kept the turn for 20 s. Behind eight, a COPY timed out at 90 s. No release did that.
- **Cause.** Only a whole second of silence ended a turn early.
- **Fix.** A stream gives up its turn once it has waited a second, in all, for 4 MiB. It reads the rest of that row without one.
- **Test.** The reproduction of this name.
- **Cost.** While memory is short, each slow row can still hold others up for a second. Slow clients' long rows grow side by side, and can be refused with 53200 as they were before there were turns.
