# A wide commit on a slow link drives away every new mirror

**Open.**

**Shows.** On links of 8 Mbit/s, a segment holds 240 files of 1,000 columns, a transaction commits as many again, and the mirror is paused. Each new mirror is dropped after 3 s, and shunned for longer each time.
Other commits to the segment wait up to 20 s, and after 37 s the COMMIT gets `57P03`. Nothing is lost. Build 220bd883 does the same, and took no commit for 82 s. An independent review found it.
It commits if the segment has no such history, if the table is narrow, or at 20 Mbit/s.

**Cause,** by reading. The manifest and the write set share the primary's link, so `send_to_mirror` sees too few chunks to restart the lag. `has_waited_too_long` spares a mirror that is receiving only if most links are slow,
and here only the primary's is full.

**Why it stays.** No fix has been tried. Once one mirror has been blamed, the next could be kept for as long as it receives.

**Test.** The reproduction.
