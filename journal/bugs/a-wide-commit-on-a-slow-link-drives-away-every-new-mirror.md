# A wide commit on a slow link drove away every new mirror

**Showed.** On links of 8 Mbit/s, a segment holds 240 files of 1,000 columns, a transaction commits as many again, and the mirror is paused. Each new mirror was dropped, and shunned for longer each time, and the COMMIT got `57P03`.
Nothing was lost. An independent review found it.

**Cause.** A mirror that lags was spared only if most links were slow, and here only the primary's is full. And a mirror cannot answer a call that is still on its way, so a part of 4 MiB beside a manifest counted as a stall.

**Fix.** One mirror is replaced for lagging. Its stand-in is then kept as on a congested network, until it has received nothing for 10 s. What the mirror's kernel has acknowledged of a call counts as received.

**What failed.** At first the stand-in was spared only until it had not lagged for 10 s. It was then dropped at the next long part, and the commit began again.

**Test.** The reproduction.

**Cost.** If two mirrors in a row really are slow, commits go at the second one's pace until a home copy is back. The segment's other commits still share the full link: the longest waited 28 s.
