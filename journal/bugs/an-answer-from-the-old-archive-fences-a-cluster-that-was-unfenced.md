# An answer from the old archive fenced a cluster that was unfenced

- **Found by** an independent test.
- **How it showed.** After `archive unfence` and `archive set`, a slow read of the old archive's fence returned, and every write gave 25006 again.
- **Cause.** Those commands ended the round that was under way, but not the watch for a fence. The log applies a fence, a failure, an announcement or a release to whichever archive is set by then.
- **Fix.** A command that stops or replaces the archive first ends the round, the watch and the limit on the hold. None begins again until its change is in the log.
  Naming the location in each log command was the other option. It needs a new format, and fails when the same archive is set again with its fence deleted, as the manual allows.
- **Test.** The reproduction of this name, with a new archive and with the same one.
- **Cost.** None.
