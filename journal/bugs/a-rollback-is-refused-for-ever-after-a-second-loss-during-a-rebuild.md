# A rollback was refused for ever after a second loss during a rebuild

**Seen.** An independent review destroyed a segment's second disk while a stand-in was fetching from it. `rollback` named a half-built copy for the operator to empty, and then named another, without end.

**Cause.** It required every copy to be empty, and an emptied copy takes a manifest from any other.

**Fix.** The leader asks the copies whether they have every commit and file between them, and refuses only then. When the archive has been read, all stop serving their manifests, and then each moves
its contents aside and starts again. Beginning the chain anew under copies that are not empty was not tried: their commits would be ahead of the log's.

**Test.** The reproduction of the same name, and `a-rollback-sets-aside-copies-that-would-have-made-a-whole-one.py` for the refusal.

**Cost.** Three calls of cluster version 6. What is set aside keeps its room until it is deleted.
