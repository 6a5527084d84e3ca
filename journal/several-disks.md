# Several disks

## The problem

A host had one folder. With several disks that meant RAID 0, where any disk costs all eight copies, or RAID 10, which doubles data that is already mirrored.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Spread each copy's files over the disks | Every copy loses files with any disk. History and clones are hard links, which cannot cross disks. |
| Name disks in the layout, and have the leader place copies on them | Every plan and check of slots gains a dimension, for a choice that only the host can see the need for. |
| **The host puts each copy on one disk, and links to it** | |

A copy's process chooses its disk as it starts, so a disk that hangs holds up only those that wait for it. One whose disk is gone cannot start, and the cluster already replaces such a copy.

A copy does not move to another of its host's disks by itself. The disk may only be late to mount, and may have the last whole copy, which an empty folder elsewhere would hide.

The leader took two copies with failing disks to mean a failed host, and moved all its roles. A copy now reports that its disk is separate, and then speaks only for itself.
