# A rebuilt copy stored each clone anew

**How it showed.** Six clones of a truncated table took six times the room on a new disk, which never became whole. An independent test found it.

**Cause.** A clone named only its parent's file, and nothing looked for a sibling.

**Fix.** A file also names the first of its line, and a copy links it to any file with that content, in a table or in history. So do restores and followers, which `a-restore-stores-each-clone-anew.py` tests. [The design](../room-counts-once-it-is-free.md).

**Test.** `crates/cli/tests/bugs/disks/a-rebuilt-copy-stores-each-clone-anew-and-never-fits-its-replaced-disk.py`. **Cost.** An advisory field of version 7. Clones of clones that were made before it share only through parents that still exist. Clones that are left only in history may be fetched apart.
