# A log made in a rolling upgrade could not be changed through one coordinator

- **Seen:** In an independent review. A load made its error log while a standby ran 220bd883. Through that standby, truncating the log or renaming its table then failed with 40001, even after the upgrade. Through the others, they failed with 55000 until the upgrade was over.
- **Cause:** That standby lacks `log_of`. The log's verdict allows for that, but the leader's check for room compared the definitions exactly. And only a log's creation was exempt from the check for later fields.
- **Fix:** The check for room applies a change as the log does. `log_of` holds back no change.
- **Test:** `there_is_room_for_a_change_from_a_coordinator_that_lacks_a_later_field`, and by hand with both programs.
- **Cost:** None.
