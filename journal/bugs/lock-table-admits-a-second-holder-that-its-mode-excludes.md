# LOCK TABLE admitted a holder that its mode excludes

- **How it showed.** Two transactions held SHARE UPDATE EXCLUSIVE, and SHARE excluded itself.
- **Cause.** Eight modes were mapped to two.
- **Fix.** ROW SHARE, SHARE UPDATE EXCLUSIVE, SHARE and SHARE ROW EXCLUSIVE have modes of their own.
- **Tests.** `bugs/transactions/lock-table-admits-a-second-holder-that-its-mode-excludes.py`.
- **Cost.** Format: five variants of `LockMode`, since version 3. Below that, each takes the weakest older mode that keeps out as much.
  SHARE on a partition still conflicts with SHARE on its table.
