# `status` was healthy while a load folder hung

**Showed.** With the folder's server dead, no load or export of files ended, and `status` said healthy.

**Cause.** That work had been [moved to threads of its own](a-hung-load-folder-stops-queries-of-other-tables.md), but had no age.

**Fix.** It hangs once its thread has been in one wait of the kernel for 12 s, counted in looks. The process then leaves a note in its host's folder, and `status` names the host in `hung_load_folders` and is not healthy.
The note travels as the host process's `error`, which earlier builds pass over, so no format changes. No role moves and every process stays `up`, so `up`, a drain and an upgrade do not wait for the folder.

**What lost.** Counting it as the disk's trouble would move roles to hosts that have the same server. A trial of an idle folder would leave a thread stuck in processes that never use it, and such a thread can keep a process from ending.
So a hang is found only once some statement has met it.

**Test.** The reproduction; `faults --only hang_load_folder`; two unit tests in `folder_watch.rs`.

**Cost.** With a load folder, each copy and coordinator wakes once more in 2 s. One flush of an export that takes over 12 s makes the cluster unhealthy until it ends.
