# A stored interval with fields ignores the style that it was written in

- **Found by** an independent test.
- **How it shows.** Under `sql_standard`, a default of `interval '-1 day 2:30' day to minute` is -21:30 and not -26:30, even for the session that wrote it. Without fields it is right.
- **Cause.** Probably, a literal with fields is not read when it is defined. It stays text, so `read_stored_intervals` takes it for one of release 0.5 and reads it in the default style.
- **Test.** `definitions/a-stored-interval-with-fields-ignores-the-style-that-it-was-written-in.py`, an expected failure.
- **Still open.** It is new since 0.5.0.
