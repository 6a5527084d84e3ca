# Hundreds of queued queries stopped logins

- **Seen:** Beside [all the hogs](../bench/robustness/crowd.py), in a development build, nobody could log in on any coordinator. The leader's session threads were all waiting for admission's lock.
- **Cause:** Each waiting query looked through the whole queue once a second, and each query in it was compared with all that were running. That is cubic, under one lock.
- **Fix:** The running queries are summed once for each decision, and the queue is looked through at most ten times a second, however many wait.
- **Test:** `a_decision_among_thousands_looks_at_each_query_once`.
- **Cost:** None.
