# The coordinators' catalogs diverged in a rolling upgrade

**Showed.** In an independent check, with a new leader and a standby of 220bd883, a table with its own column order was attached. After the upgrade, the same INSERT
stored its values in other columns through that standby. While builds were mixed, `stddev` and some ON CONFLICTs failed with XX001, and a FILE_LOG load through a link could be doubled.

**Cause.** Fixes had added fields, variants, calls and functions to format version 2, which 220bd883 already speaks without them.

**Fix.** Version 2 is frozen. Its golden bytes, its list of functions and its data folder were written by 220bd883 itself. All that came later is version 3, and has a fallback below it.
A field that is only sent, and that the earlier build can safely ignore, is `skippable`, so that its fix need not wait for the raise.
Reading the whole difference found four more changes that no mark would have caught:

- The log kept a comment on an attached table's check, which 220bd883 forgets. It now does so only from version 3.
- ALTER SEQUENCE began a new counter while an earlier leader went on with the old one, which could give a value twice.
- A release of locks was repeated to a leader that could not tell it from a later one.
- A FILE_LOG entry had a digest, for which the earlier build takes the object to have changed.

**What failed.** Asking the other coordinators whether they keep the new fields missed one that was silent or was put back. Comparing relations without those fields kept the verdicts alike, but not the catalogs. Both are gone.

**Tests.** `golden_bytes`; `what_worked_at_version_2_needs_no_later_form` and the other tests of `releases.rs`; `bench/robustness/mixed_builds.py`, which needs both programs.

**Cost.** An upgrade from 220bd883 ends with `raise-version`, and some fixes wait for it. Until then, ATTACH or EXCHANGE of a table with another order of columns is refused,
which 220bd883 accepted: the only form that version 2 has for it stores later rows wrongly. No build between 220bd883 and this one can be upgraded.
