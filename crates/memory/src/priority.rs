//! Lets a thread give way to the machine's other threads.

use nix::libc;

/// Such a thread has a tenth of the weight of another. With less, any other program would all but stop it.
const NICENESS: i32 = 10;

/// Lowers the priority of the calling thread, and of those that it starts. Without privileges, it cannot be raised again.
pub fn lower_thread_priority() {
    // SAFETY: the call takes no pointer. It fails only if the priority is lower already.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, NICENESS) };
}
