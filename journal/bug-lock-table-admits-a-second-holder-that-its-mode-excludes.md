# LOCK TABLE admitted a holder that its mode excludes

- **How it showed.** Two transactions held SHARE UPDATE EXCLUSIVE, and SHARE excluded itself.
- **Cause.** Eight modes were mapped to two.
- **Fix.** ROW SHARE, SHARE UPDATE EXCLUSIVE, SHARE and SHARE ROW EXCLUSIVE have modes of their own.
- **Tests.** `bugs/wrong/lock-table-admits-a-second-holder-that-its-mode-excludes.py`.
- **Cost.** Format: five variants of `LockMode`, which only those statements send. During a rolling upgrade they fail on a standby whose leader is of
  the older build. SHARE on a partition still conflicts with SHARE on its table.
