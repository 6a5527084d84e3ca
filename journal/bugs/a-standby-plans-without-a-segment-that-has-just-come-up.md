# A standby planned without a segment that had just come up

- **Seen:** `sessions::statistics_on_one_coordinator_follow_a_load_through_another` failed once, and in 6 of 240 more runs. A table of 30,000 rows was estimated at 1,000, or from some of its segments. No answer was wrong.
- **Cause:** A standby hears which segments are down every 100 ms, and gathered no statistics from those.
- **Fix:** If it takes any for down, it asks the leader first. A suspected host is still left out. None of 700 runs failed after that.
  At first that request could wait out a whole election. It now counts towards the 5 s that a gathering may take.
- **Tests:** `a_segment_that_has_come_up_since_the_latest_news_counts_as_up` plays the old news and the leader's answer, and `the_news_is_believed_if_no_leader_answers` the lost leader.
  The test that failed is unchanged. It meets the moment only by chance.
- **Cost:** One more request for each gathering while a segment is down.
