# A standby planned without a segment that had just come up

- **Seen:** `sessions::statistics_on_one_coordinator_follow_a_load_through_another` failed once, and in 6 of 240 more runs. A table of 30,000 rows was estimated at 1,000, or from some of its segments. No answer was wrong.
- **Cause:** A standby hears which segments are down every 100 ms, and gathered no statistics from those.
- **Fix:** If it takes any for down, it asks the leader first. A suspected host is still left out. None of 700 runs failed after that.
- **Test:** That one, unchanged. It meets the moment only by chance, and no test stages it.
- **Cost:** One more request for each gathering while a segment is down.
