//! Finds a peer whose machine has vanished without closing its connection: a client, a standby or the leader.
//!
//! The question is whether the peer's kernel still answers, never whether its program reads or writes, since a client
//! may think for hours. There is always something for that kernel to answer:
//!
//! | The connection | What is sent |
//! |---|---|
//! | is idle | keepalives |
//! | has data in flight | retransmissions |
//! | is full, because the peer does not read | window probes |
//!
//! Linux gives up on unanswered keepalives when told to, but on the other two only after a quarter of an hour.
//! `TCP_USER_TIMEOUT` would shorten that, but it also cuts off a live peer whose window stays closed. So this module
//! reads the kernel's counts and decides for itself. A machine that has restarted answers any of the three with a reset.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::libc;
use socket2::{SockRef, Socket, TcpKeepalive};

const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// A peer has vanished when it has left this many packets in a row unanswered, and has been silent for [`SILENCE`].
const UNANSWERED: u8 = 3;
const SILENCE: Duration = Duration::from_secs(20);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The least that the kernel allows.
const FAREWELL_INTERVAL: Duration = Duration::from_secs(1);
/// From `netinet/tcp.h`: the state of a connection that was reset or has timed out.
const TCP_CLOSE: u8 = 7;

/// Has the kernel send the peer something to answer every few seconds, whatever the state of the connection.
pub fn keep_probing(socket: SockRef) -> io::Result<()> {
    let retries = SILENCE.div_duration_f32(PROBE_INTERVAL) as u32 - 1;
    let keepalive = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL).with_retries(retries);
    socket.set_tcp_keepalive(&keepalive)?;
    // Before Linux 6.15 this has no effect, and it takes longer to find a client that stopped reading before it vanished.
    interconnect::limit_backoff(&socket, PROBE_INTERVAL);
    Ok(())
}

/// For a connection that is being closed because this host's network is bad. The client tries no other address until it hears of that.
///
/// The socket stays open for a while. A closed one would answer a late request with a single reset, and stop sending.
pub fn hasten_farewell(socket: SockRef) {
    interconnect::limit_backoff(&socket, FAREWELL_INTERVAL);
    if let Ok(socket) = socket.shutdown(Shutdown::Write).and_then(|()| socket.try_clone()) {
        tokio::spawn(async move { tokio::time::timeout(SILENCE, peer_lost((&socket).into())).await });
    }
}

/// Returns once the peer has vanished or reset the connection, even if nobody is reading or writing the socket.
pub async fn peer_lost(socket: SockRef<'_>) {
    while tcp_info(&socket).is_ok_and(|info| !is_lost(&info)) {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

fn is_lost(info: &libc::tcp_info) -> bool {
    let silence = Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into());
    let unanswered = info.tcpi_probes.max(info.tcpi_retransmits);
    info.tcpi_state == TCP_CLOSE || (unanswered >= UNANSWERED && silence >= SILENCE)
}

fn tcp_info(socket: &Socket) -> io::Result<libc::tcp_info> {
    // SAFETY: the struct holds only integers, so all zeros is a value of it.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    if status == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}
