# DROP PUBLICATION on a stopped subscription loses that publication's backlog

- **Found by** an independent test.
- **How it shows.** A CHECK stopped a subscription, and one of its two publications was dropped from it. Once it went on, a table that was still followed lacked an update and a delete, and one that had left lacked an insert. A subscription that is only disabled gets them all.
- **Cause.** `may_switch_early` gives up the former list at any lasting error, even one that the next list meets too. It looks only at whether the listed tables were members, and ignores `publish`, row filters, and former tables that take their backlog.
- **Still open**. The reproduction of this name is an expected failure.
