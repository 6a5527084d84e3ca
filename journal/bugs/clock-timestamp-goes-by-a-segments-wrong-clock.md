# clock_timestamp() went by a segment's wrong clock

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** One segment stamped its rows an hour off.
- **Cause:** Only coordinators corrected their clocks.
- **Fix:** A job says when it was sent. A segment whose clock is over a second from that corrects it for the job.
- **Test:** `bugs/past/clock-timestamp-goes-by-a-segments-wrong-clock.py`.
- **Cost:** A field that an earlier build skips. A clock that is ahead is corrected [only past a minute](clock-timestamp-is-behind-on-a-segment-that-got-its-job-late.md).
