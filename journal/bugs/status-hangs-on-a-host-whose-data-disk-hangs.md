# `status` hung on a host whose data disk hung

**How it showed.** It never returned once it had to measure that host's disks itself. An independent test found it.

**Cause.** It followed each copy's link with no time limit. So did the check for folders older than release 0.1, which every command and every new process makes.

**Fix.** Data disks are measured on a thread that is left behind after 200 ms, and that check follows no link.

**Test.** `crates/cli/tests/bugs/disks/status-hangs-on-a-host-whose-data-disk-hangs.py`. **Cost.** A disk that is slower than that is not listed.
