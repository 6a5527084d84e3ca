# The close's client did not retry the opening of its books

**How it showed.** `the_nightly_example_is_right_during_the_close_while_hosts_are_lost` failed once in CI, and the reason was not kept.
Nights run over and over beside the close then failed once in about 20 losses of the leader's host, with "server closed the connection" in `CREATE TABLE books`.

**Cause.** The test was wrong. It starts `closebench.py run` again whenever one ends, and each run began by making its two tables without the retries that all its other
statements have. A statement on a coordinator that is killed cannot succeed.

**Fix.** The test runs `bench/robustness/close_amid_faults.py`, in which making the tables is retried like the rest, for the same errors and as long. `closebench.py`, the measure of the close, is unchanged. No limit, timing or workload changed. `scripts/test` now ends with the reasons for its failures.
