# A moment lacks commits after clocks that crept ahead

- **Found by** an independent test of the fixes.
- **How it shows.** If most hosts' clocks crept ahead in more than four steps and were then put right, AS OF a moment before the time that they had reached can lack commits.
- **Cause.** A setback that no few earlier steps account for is taken for a new error of the clocks, and so spoils only the times that they showed.
- **Fix.** Refuse every moment after any setback. Then one reset of the clocks to long ago takes all unnamed moments away, but no log can tell the two apart.
- **Test.** The reproduction of this name.
