# A restore to just after a setback lacked commits

- **Found by** an independent review, which set the clocks back and forth at random and then restored the moments that it had noted.
- **How it showed.** `restore --at` a moment between a setback and the next commit gave the table without the commits that were made while the clocks were ahead. `FOR SYSTEM_TIME` gave 72000.
- **Cause.** The archive saw the clocks only in the dates of its commits and records. The leader's watch, four times a second, told only the timeline.
- **Fix.** The leader also keeps what that watch sees for the archive's next record. Copying the timeline's whole list instead would put a new archive's right dates in doubt.
- **Test.** The reproduction of this name.
- **Then.** That note was only in the leader's memory, for up to 40 s. From cluster version 7 the log keeps the setbacks that were seen since the archive was set, each record takes them all, and a round follows at once. The test is `the-archive-misses-a-setback-if-the-leader-is-lost-just-after-it`.
- **Left.** At cluster version 6, a leader that is lost before that round.
