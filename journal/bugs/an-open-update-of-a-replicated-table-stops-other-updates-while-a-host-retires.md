# An open UPDATE of a replicated table stopped other updates while a host retired

- **Found by** a review of the fix.
- **How it showed.** Updates of other rows, and other tables' moves, waited for a minute. No release had this.
- **Cause.** The mover queued for its lock for 60 s.
- **Fix.** It waits no longer than for any other lock.
- **Test.** The reproduction of this name.
- **Cost.** Updaters that always overlap still hold off the move.
