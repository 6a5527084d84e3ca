# A host could not start on a full disk once the layout had changed

**Seen.** It stopped with "cannot record the layout: No space left on device".

**Cause.** It wrote its layout file afresh at every start.

**Fix.** A file that has the right bytes is left alone.

**Test.** The reproduction.

**Cost.** None.
