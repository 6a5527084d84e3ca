# Defaults of earlier rows went by a time zone that a later row sets

- **Found by** the work on [changes of zone within a statement](a-changed-time-zone-reaches-the-expressions-to-its-left.md), which left this case.
- **How it showed.** `INSERT INTO booked (office) VALUES (1), (go_east())` stored the day in Tokyo as the first row's default. PostgreSQL stores the day in UTC.
- **Cause.** The defaults of several rows were left to the plan, which runs after the session has made every call.
- **Fix.** If a call in the rows may change a setting, each row is bound with those of its defaults that may depend on one. They are then computed in turn, as written values are.
- **Test.** The reproduction of this name, and the regression `settings-that-change-between-rows-or-outputs.sql`.
- **Cost.** Such an INSERT is bound once more for each of those calls.
