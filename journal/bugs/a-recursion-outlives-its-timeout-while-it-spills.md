# A recursion outlived its timeout while it spilled

- **Found by** `a_recursion_without_an_end_is_stopped_within_the_caps`, twice, once the tests were fully optimised: a spill file was still open 10 s after the statement had timed out.
- **Cause, by reading.** When a recursive UNION's set of seen rows outgrew memory, it was moved to the disk in one step, with a read and a write for each of its millions of digests. Nothing could stop that step.
  The slower build had not come so far within the timeout.
- **Fix.** The digests are sorted by page, a thirty-second at a time, and each page is written once. That is one call for some hundred digests, where there were two for each. Spilling and doubling also look for a cancel.
- **Test.** That one, unchanged, and the module's.
