//! Has the kernel kill a coordinator that has stopped running.
//!
//! A frozen coordinator's kernel keeps its clients' connections open. Its host's process kills it sooner than this does, unless
//! that is frozen too.
//!
//! Invariant: the timer fires only if a thread that does nothing else, and takes no lock, has not run for nearly a minute.

use std::time::Duration;
use std::{io, mem, ptr, thread};

use nix::libc;

const REARM_EVERY: Duration = Duration::from_secs(1);
/// Its clients are then served by another within a minute.
const KILL_AFTER_SECONDS: libc::time_t = 50;

pub fn start() -> io::Result<()> {
    let keep_rearming = || {
        let Ok(timer) = create().inspect_err(|error| tracing::warn!(%error, "cannot create the kill timer")) else {
            return;
        };
        loop {
            // SAFETY: all zeros are a valid `itimerspec`, the timer is never deleted, and the old setting is not asked for.
            unsafe {
                let mut setting: libc::itimerspec = mem::zeroed();
                setting.it_value.tv_sec = KILL_AFTER_SECONDS;
                libc::timer_settime(timer, 0, &raw const setting, ptr::null_mut());
            }
            thread::sleep(REARM_EVERY);
        }
    };
    thread::Builder::new().name("kill-timer".to_owned()).spawn(keep_rearming).map(drop)
}

/// The monotonic clock stands still while the machine is suspended.
fn create() -> io::Result<libc::timer_t> {
    let mut timer = ptr::null_mut();
    // SAFETY: all zeros are a valid `sigevent`, and both pointers are to live values.
    let result = unsafe {
        let mut event: libc::sigevent = mem::zeroed();
        event.sigev_notify = libc::SIGEV_SIGNAL;
        event.sigev_signo = libc::SIGKILL;
        libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer)
    };
    if result == 0 { Ok(timer) } else { Err(io::Error::last_os_error()) }
}
