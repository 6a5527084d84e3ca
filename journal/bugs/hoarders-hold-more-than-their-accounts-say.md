# Hoarders held more than their accounts said

- **Seen:** Beside [all the hogs](../../bench/robustness/crowd.py), the coordinator stayed at 935 MiB. Queries of the close that needed 1 MiB there got 53200, and so did the superuser who tried to end the hogs.
- **Cause:** Savepoints, cursors and notices could take most of the pool by their accounts, and some 200 MiB more in rounded sizes, threads and connections. Near its cap a process cancels queries, but cannot cancel what a client keeps.
- **Fix:** While other clients hold a quarter of the pool, the ledger is compared with the real size, and the difference is taken from what clients may keep or hoard. While they hold half, a query within 4 MiB of its minimum is not cancelled.
- **Tests:** `what_no_account_covers_is_taken_from_what_a_crowd_may_keep_and_not_from_statements`, `a_modest_query_is_not_cancelled_for_what_clients_hold`, and that script.
- **Cost:** Among many large clients, savepoints, cursors and prepared statements are refused sooner.
- **Tried:** Taking the difference from large statements too. Thirty transactions with uncommitted partitions, which fit, were then refused.
