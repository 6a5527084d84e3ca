# Hundreds of queued queries stopped logins

- **Seen:** Beside [all the hogs](../../bench/robustness/crowd.py), in a development build, nobody could log in on any coordinator. The leader's session threads were all waiting for admission's lock.
- **Cause:** Each waiting query looked through the whole queue once a second, and each query in it was compared with all that were running. That is cubic, under one lock. And each arrival or departure did the same, of which one session's cursors can make thousands.
- **Fix:** The running queries are summed once for each decision, and waiting has the queue looked through at most ten times a second. Beyond 500 that wait, so do arrivals and departures.
- **Tests:** `a_decision_among_thousands_looks_at_each_query_once` and `the_cursors_of_one_session_join_and_leave_a_long_queue_cheaply`.
- **Cost:** Beside so long a queue, a query that could start at once may wait up to a second.
