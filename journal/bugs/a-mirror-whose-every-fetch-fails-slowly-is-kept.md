# A mirror whose every fetch failed slowly was kept

**Showed.** Each attempt at the manifest failed after 2 s. The mirror took commits beside each, so it never stalled, and the segment kept one whole copy.

**Fix.** After three slow failures in one epoch it takes no more write sets. The leader then replaces it, as it does one whose attempts fail at once.

**Test.** The reproduction. **Cost.** Commits wait for those 2.5 s. If no copy can read the primary's log, they wait again for each mirror in turn.
