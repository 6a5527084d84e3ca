# Cursors used up a coordinator's file descriptors

- **Seen:** One session's held cursors took every descriptor. Nobody could log in, and other sessions' large results failed with 58030.
- **Cause:** Each temporary file had a descriptor, and nothing counted them. The same was true of a segment's spill files.
- **Fix:** They may take a quarter of the process's limit, and at most 16,384. Any more are extents of one shared file (`memory/src/spill_extents.rs`), so nobody is refused. Each counts as at least 4 KiB against the quota.
- **Tests:** The reproduction, and one in that module.
- **Cost:** Writers of the shared file wait for each other in the kernel. On a file system that cannot punch holes, its room comes back only when its last user has gone.
