# Two statements took over a minute amid faults

This is open.

- **How it showed.** In an independent review's record of be577a22, with seed 171911, at a load of up to 470. A VACUUM on a standby had run for 82 s, through a drain, a pause and two lost leaders, when its host was killed.
  A load from a bucket took 75 s, of which 46 were on its frozen coordinator. No row was lost or wrong.
- **Likely cause.** VACUUM begins its rounds again after each failure. The load's first 29 s include the client's own upload, and are not explained.
- **What failed.** A VACUUM that was staged with a killed leader ended in 8 s. A run with another seed showed neither. No fix was tried.
- **Test.** None.
