//! Writes a process's log on a thread of its own.
//!
//! Invariant: logging never waits for the disk. The threads that detect a hung disk, and that move roles away from it,
//! log what they do, and would otherwise hang with it. Lines wait in a queue of bounded size, and any that do not fit
//! are counted and dropped.

use std::fs::File;
use std::io::{self, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tracing_subscriber::EnvFilter;

const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: LineQueue = LineQueue::new();

/// One JSON object a line. `RUST_LOG` says how much.
pub fn log_to(file: File) -> io::Result<()> {
    std::thread::Builder::new().name("log".to_owned()).spawn(move || QUEUE.keep_writing(file))?;
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info,openraft=off"));
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).log_internal_errors(false);
    subscriber.json().flatten_event(true).with_writer(|| &QUEUE).init();
    Ok(())
}

/// Gives the lines that are still queued a moment to reach the file.
pub fn finish() {
    QUEUE.drain(EXIT_TIMEOUT);
}

struct LineQueue {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl LineQueue {
    const fn new() -> LineQueue {
        let state = State { lines: Vec::new(), dropped: 0, is_writing: false };
        LineQueue { state: Mutex::new(state), changed: Condvar::new() }
    }

    fn keep_writing(&self, mut file: impl Write) {
        loop {
            let mut state = self.state.lock();
            state.is_writing = false;
            self.changed.notify_all();
            self.changed.wait_while(&mut state, |state| state.lines.is_empty() && state.dropped == 0);
            let lines = std::mem::take(&mut state.lines);
            let dropped = std::mem::take(&mut state.dropped);
            state.is_writing = true;
            drop(state);
            // A log that cannot be written has nowhere to say so.
            let _ = file.write_all(&lines);
            if dropped > 0 {
                tracing::warn!(dropped, "lines of this log were dropped, because its disk did not keep up");
            }
        }
    }

    fn drain(&self, timeout: Duration) {
        let is_busy = |state: &mut State| state.is_writing || !state.lines.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_busy, timeout);
    }
}

/// Each write is one whole line.
impl Write for &LineQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // The queue outlives whichever query is logging.
        memory::charge_to_process(|| {
            let mut state = self.state.lock();
            if state.lines.len() + line.len() <= QUEUE_BYTES {
                state.lines.extend_from_slice(line);
            } else {
                state.dropped += 1;
            }
            self.changed.notify_all();
        });
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn lines_for_a_hung_disk_hold_nobody_up_and_take_bounded_memory() {
    use std::io::Read;

    static HUNG: LineQueue = LineQueue::new();
    let (mut reader, unread) = io::pipe().unwrap();
    std::thread::spawn(|| HUNG.keep_writing(unread));
    let line = [b'x'; 1024];
    (0..4 * QUEUE_BYTES / line.len()).for_each(|_| (&HUNG).write_all(&line).unwrap());
    assert!(HUNG.state.lock().lines.len() <= QUEUE_BYTES);

    // The disk comes back.
    reader.read_exact(&mut vec![0; QUEUE_BYTES]).unwrap();
}
