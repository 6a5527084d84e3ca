# An export was published after its lock was lost in a failover

**Showed.** An export under an advisory lock outlasted the leader, published its file, and then got `57P01`.

**Cause.** Publishing is a commit in which the leader has no part, and only the commit that followed looked at the locks.

**Fix.** A session that has locks asks the leader first, and publishes nothing if they are gone.

**Left.** A folder cannot take part in a lock. If the leader is lost during the publishing itself, that goes on, as PostgreSQL's COPY goes on writing until its server stops.

**Test.** The reproduction. **Cost.** One call to the leader for each export under a lock.
