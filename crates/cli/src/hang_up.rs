//! Ends the connections of a process that is about to end.
//!
//! A process's sockets stay open until its last thread has gone, and one that waits for a stuck disk cannot even be killed.

use std::mem::ManuallyDrop;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

use nix::libc;

/// For this process.
pub fn hang_up_on_everyone() {
    descriptors_of(std::process::id()).for_each(hang_up);
}

/// For a child that can do nothing itself. The kernel allows this to whoever may trace the child, from Linux 5.6.
pub fn hang_up_for(pid: u32) {
    // SAFETY: the call takes no pointer, and returns a new descriptor or -1.
    let Some(process) = (unsafe { own(libc::syscall(libc::SYS_pidfd_open, pid, 0)) }) else { return };
    // To close the copy of a file's descriptor could wait for the very disk that is stuck.
    let is_socket = |descriptor: &RawFd| {
        std::fs::read_link(format!("/proc/{pid}/fd/{descriptor}"))
            .is_ok_and(|it| it.to_string_lossy().starts_with("socket:"))
    };
    for descriptor in descriptors_of(pid).filter(is_socket) {
        // SAFETY: as above.
        let copy = unsafe { own(libc::syscall(libc::SYS_pidfd_getfd, process.as_raw_fd(), descriptor, 0)) };
        copy.inspect(|copy| hang_up(copy.as_raw_fd()));
    }
}

/// # Safety
/// `result` must be negative, or an open descriptor that nothing else owns.
unsafe fn own(result: libc::c_long) -> Option<OwnedFd> {
    // SAFETY: the caller vouches for it.
    (result >= 0).then(|| unsafe { OwnedFd::from_raw_fd(result as RawFd) })
}

fn descriptors_of(pid: u32) -> impl Iterator<Item = RawFd> {
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn hang_up(descriptor: RawFd) {
    // SAFETY: it is never closed here, and both calls fail harmlessly on whatever is not an open socket.
    let socket = ManuallyDrop::new(unsafe { TcpStream::from_raw_fd(descriptor) });
    // The runtime's own sockets have no such address.
    let _ = socket.local_addr().and_then(|_| socket.shutdown(Shutdown::Both));
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_connection_is_ended_and_a_socket_of_the_runtime_is_not() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut connection = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        // Tokio passes signals through such a pair, and panics if it ends.
        let (mut of_runtime, _other_end) = UnixStream::pair().unwrap();
        hang_up(connection.as_raw_fd());
        hang_up(of_runtime.as_raw_fd());
        assert!(connection.write_all(b"x").is_err());
        assert!(of_runtime.write_all(b"x").is_ok());
    }
}
