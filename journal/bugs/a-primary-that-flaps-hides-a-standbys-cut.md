# A primary that flapped hid a standby's cut

**Showed.** An independent review attacked the fix for [one frozen primary](one-frozen-primary-ends-the-sessions-of-both-standbys.md), before any release had it.
A standby was cut off from a host whose last primary paused for 2.5 s in every 7.5 s. It still had its sessions after 75 s, where it had ended them after 11 s.

**Cause.** Each pause made another copy the one to ask, and the count of ten checks began anew.

**Fix.** The call is dropped, but the count stays until some copy of that host answers.

**Test.** The reproduction, and that of the frozen primary.

**Cost.** None.

**Limits.** The count still begins anew, as it always did, when a host has no primary that answers the leader.
