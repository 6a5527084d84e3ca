//! Options that make a TCP connection recover promptly when its network does.

use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::libc;
use socket2::Socket;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// Limits how long the kernel waits between retransmissions, and between probes of a closed window.
///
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

/// Whether the kernel has timed out on the oldest packet that it has sent. A peer that is only busy still acknowledges those.
pub fn is_retransmitting(socket: &Socket) -> bool {
    /// Where `tcpi_retransmits` is in `struct tcp_info`.
    const RETRANSMITS: usize = 2;
    info::<8>(socket)[RETRANSMITS] > 0
}

/// How many bytes the peer's kernel has acknowledged.
pub fn bytes_acknowledged(socket: &Socket) -> u64 {
    /// Where `tcpi_bytes_acked` is in `struct tcp_info`.
    const BYTES_ACKED: usize = 120;
    let info = info::<{ BYTES_ACKED + 8 }>(socket);
    info.last_chunk().map_or(0, |bytes| u64::from_ne_bytes(*bytes))
}

/// How many packets the kernel has sent again.
pub fn retransmissions(socket: &Socket) -> u32 {
    /// Where `tcpi_total_retrans` is in `struct tcp_info`.
    const TOTAL_RETRANS: usize = 100;
    info::<{ TOTAL_RETRANS + 4 }>(socket).last_chunk().map_or(0, |bytes| u32::from_ne_bytes(*bytes))
}

/// The kernel's smoothed time from sending a packet to its acknowledgement.
pub fn round_trip(socket: &Socket) -> Duration {
    /// Where `tcpi_rtt` is in `struct tcp_info`.
    const RTT: usize = 68;
    let micros = info::<{ RTT + 4 }>(socket).last_chunk().map_or(0, |bytes| u32::from_ne_bytes(*bytes));
    Duration::from_micros(micros.into())
}

/// The start of `struct tcp_info`, with zeros for whatever the kernel does not give.
fn info<const BYTES: usize>(socket: &Socket) -> [u8; BYTES] {
    let mut info = [0_u8; BYTES];
    let mut length = info.len() as libc::socklen_t;
    // SAFETY: the kernel writes no more than `length` bytes, and nothing if it fails.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    info
}

/// Replaces BBR, where that is the machine's default, with a congestion control that reacts to loss.
///
/// BBR takes a few seconds of loss for a traffic policer, and then holds the connection to the rate that it had, which can
/// be a few kilobytes a second, for minutes after the network has recovered. See `journal/a-link-that-crawls.md`.
#[cfg(target_os = "linux")]
pub fn avoid_bbr(socket: &Socket) {
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        // CUBIC may need a privilege, and Reno never does.
        let _refused = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn a_socket_that_had_bbr_has_it_no_longer() {
    let socket = Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    // A machine that does not offer BBR cannot have it as its default either.
    let _refused = socket.set_tcp_congestion(b"bbr");
    avoid_bbr(&socket);
    assert!(!socket.tcp_congestion().unwrap().starts_with(b"bbr"));
}
