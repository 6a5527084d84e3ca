# A DROP just after a follower's first copy could not be undone

- **Found by:** an independent test of recovery, which saw it twice.
- **How it showed:** UNDROP gave 72000 after the promotion.
- **Cause:** A catalog that replaces another can be read in the past only once it is in a page. The follower left that to the background, and the next catch-up's DDL could come first.
- **Fix:** A catch-up with DDL, and a promotion, wait for that page.
- **Test:** `each_table_comes_back_as_it_was_just_before_its_drop` in `cluster/archive/followed_history.rs` drops a table at that point. It cannot force the race.
- **Cost:** While no page can be written, such a catch-up waits ten seconds, and a promotion five.
