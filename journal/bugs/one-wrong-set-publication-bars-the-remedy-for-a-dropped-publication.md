# One wrong SET PUBLICATION bars the remedy for a dropped publication

- **Found by** an independent test.
- **How it shows.** A dropped publication stopped a subscription with 42704. The remedy is to SET one that has had the tables since well before. That failed for good after a SET of a new publication, and works if it comes first. A publication that is renamed twice during one backlog, each time with a SET, meets the same.
- **Cause.** `may_switch_early` asks only the very next list, which is the one that was tried first, and never a later one.
- **Still open**, and new since 0.5.0. It has no test yet.
