# Resting copies move between two counts of descriptors (open)

- **Seen:** `faults --soak 25 --seed 770302` failed on f85a985a: one copy went from 18 descriptors to 38. No answer was wrong, and memory did not creep. The hour's soak with that seed had passed on release 0.2, on a machine that was busy throughout.
- **Likely cause:** Every copy moved between about 20 and about 40 from the sixth round on, and most fell again, so it does not look like a leak. In that round the machine became quiet, and the timed queries took 3 s and not 22.
  The count was then taken about 11 s after the faults and not 30, and a connection is closed only after 30 s without use. The descriptors were not listed, so this is not shown.
- **Not done:** No fix has been tried, and the run has not been repeated. [An earlier fix](bug-resting-segments-keep-memory-and-descriptors.md) mended a like case.
- **Test:** None but the soak.
