# The leader's host never drained while long transactions overlapped

**Seen.** An independent review found that with transactions of over 30 s always open, a drain, and so an upgrade, never ended.

**Cause.** No pause could last over 30 s, since the fix for pauses that ignored timeouts.

**Fix.** A pause may also last one and a half times the longest transaction that has ended during the drain. One that merely stays open earns no longer pause.

**Tests.** The reproduction; `pauses_grow_to_outlast_transactions_that_end_but_not_one_that_stays_open`.

**Cost.** Under such a load, new transactions wait about as long as one of them lasts. A timeout or a cancel still ends that wait.
