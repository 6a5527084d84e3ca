# A load into a child kept its replicated parent from being copied

**Seen.** A review of the fix for hashed parents. A table did not spread while an INSERT was open into one that refers to it.

**Cause.** That INSERT holds ROW SHARE on the parent. The mover asked for the exclusive lock, and otherwise waited for the holders of any lock.

**Fix.** The mover takes SHARE ROW EXCLUSIVE, and does not wait for those that hold only ROW SHARE. They check their keys by the latest snapshot and its catalog, and need another lock to write to the parent.

**Test.** The reproduction of the same name.

**Cost.** None.
