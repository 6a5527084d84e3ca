# A fetch was refused after a change of DateStyle that had no bearing

- **Found by** a review of the fix that brought the refusal.
- **How it showed.** A cursor over `to_char(at, 'YYYY')` gave 0A000 after `SET datestyle`.
- **Cause.** Any stable call with a time and a text among its operands was taken to read a date.
- **Fix.** Only one that gives a time may, and not those whose text is a unit, a zone or a picture. A literal was read with its statement. `to_date`, and `to_char` of what has no zone, depend on no setting.
- **Tests.** `fetches_after_a_change_of_style.sql`.
- **Cost.** None.
