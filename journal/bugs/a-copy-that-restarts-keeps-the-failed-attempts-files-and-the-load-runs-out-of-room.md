# A restarted copy kept a failed attempt's files

**How it showed.** A primary was killed late in a load that fitted. The load started over, and its COMMIT gave 53100. An independent test found it.

**Cause.** Which statement wrote a file is only in memory, and each copy was told once.

**Fix.** A restarted copy has lost the work of open transactions anyway, so it removes those of their files that no write set names and no mirror call has claimed. The call that abandons is repeated for ten minutes.

**Test.** `crates/cli/tests/bugs/disks/a-copy-that-restarts-keeps-the-failed-attempts-files-and-the-load-runs-out-of-room.py`. **Cost.** A restarted mirror may fetch again some files that still count.
