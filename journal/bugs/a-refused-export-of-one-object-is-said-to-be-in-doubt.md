# A refused export of one object was said to be in doubt

**Seen.** An independent review attacked the fix of [an export that failed and yet replaced its object](export-of-one-object-fails-yet-replaces-it.md), before any release had it.
A copy that the store denied gave 08007 and not 42501, and a name that is no valid key 08007 and not 22023, although nothing had happened.

**Cause.** Every failure to publish in a bucket was taken for one whose answer may have been lost.

**Fix.** `Key::copy_all` says whether its failure is in doubt. It is not if the request was sent once and answered with a status of 4xx.
The store's client tells only in its message whether it repeated a request, so the reproduction also checks that a 403 after a lost answer still gives 08007.

**Test.** The reproduction.

**Cost.** None.
