# A backup over a slow link never ended

**How it showed.** Below 170 KB a second for each segment, no large file arrived. An independent test of backup and restore found it.

**Cause.** Every request was given up after 30 s, moving or not.

**Fix.** A transfer gets three minutes, and four times as long each time that is not enough. Timing it by its progress was not built: the kernel's buffers take megabytes at once, and then show nothing.

**Test.** The reproduction. **Cost.** A store that hangs in the middle of a transfer is noticed after three minutes or more. [A single lost request](one-unanswered-upload-stops-the-archive-for-minutes.md) costs 30 s.
