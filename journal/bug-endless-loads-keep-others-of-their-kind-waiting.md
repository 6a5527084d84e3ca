# Endless loads keep others of their kind waiting

- **Seen:** Queries of an external table that sleep for minutes fill the lane of loads, and another query of it waits until they end or are cancelled. By reading, so do COPYs from files for each other.
- **Cause:** A load of files keeps its memory until it ends. [A place for each origin](bug-endless-loads-of-files-keep-other-loads-waiting.md) helps only loads of another.
- **Open.** A load goes at its source's pace, so its age does not tell an endless one from the night's honest one, whose hours a recall would lose. A further place for the same origin would be taken by the next endless one.
  A share for each role might do, but admission knows no roles. That has not been tried.
- **Test:** The reproduction of this name.
