//! Limits how long the kernel waits between retransmissions, and between probes of a closed window.

use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::libc;
use socket2::Socket;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// `longest` must be at least a second. An older kernel refuses this, and goes on doubling its waits up to two minutes.
pub fn limit_backoff(socket: &Socket, longest: Duration) {
    let milliseconds = longest.as_millis() as libc::c_int;
    // SAFETY: the pointer and the length describe one live integer.
    let _refused = unsafe {
        let length = size_of_val(&milliseconds) as libc::socklen_t;
        let value = (&raw const milliseconds).cast();
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length)
    };
}
