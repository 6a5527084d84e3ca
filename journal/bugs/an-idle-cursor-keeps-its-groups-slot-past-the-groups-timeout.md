# An idle cursor keeps its group's slot past the group's timeout (open)

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** A role fetches one row of a long query and sits idle. The query keeps the group's only slot past STATEMENT_TIMEOUT, and another role's queries get 57014. It does not show in every run.
- **Cause.** A cursor keeps its slot until its query ends, and the timeout covers only each FETCH.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Count the time that a cursor runs ahead against the group's timeout, or suspend it and give the slot back until the next FETCH.
- **Test.** `sharing/an-idle-cursor-keeps-its-groups-slot-past-the-groups-timeout.py`, an expected failure.
