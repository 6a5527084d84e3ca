# Endless loads of files keep other loads waiting

- **Seen:** On segments of 96 MiB, 24 queries of an external table slept for minutes, and a COPY of one row waited until they ended. Queries of tables go on, and a cancel ends either.
- **Cause:** Loads share half of the long queries' memory. One from a client gives way, but one of files keeps its memory until it ends, and [is not recalled](bug-misjudged-queries-fill-the-short-lane.md).
- **Open.** A load goes at its source's pace, so its age does not tell an endless one from the night's honest one, whose hours a recall would lose. A share of the lane for loads from clients might do. It has not been tried.
- **Test:** The reproduction of this name.
