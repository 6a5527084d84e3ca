//! The notices of a session's routines, on their way to its client.
//!
//! A notice may be taken back while its call is only being tried, or its statement may run again. Once it is *published* it
//! is sent at once, while the statement goes on. The rest are sent when the statement ends.

use std::sync::Arc;

use futures::future::poll_fn;
use futures::task::{AtomicWaker, Poll};
use memory::{Account, Reservation};
use model::{Notice, SqlError, SqlState};
use parking_lot::Mutex;

/// A routine does not wait for its client to read, so a loop must not be able to fill the process with them.
const MAX_NOTICES: usize = 2000;
const MAX_NOTICE_BYTES: usize = 1000;
/// What a notice takes besides its texts.
const NOTICE_BYTES: usize = 256;
/// A statement may always keep this much, however short of memory the process is.
const UNRESERVED_NOTICE_BYTES: usize = 16 << 10;

/// The notices that the client has not been sent. Those for which there is no room are left out, with a warning.
pub struct Notices {
    memory: Account,
    kept: Mutex<Kept>,
    sender: AtomicWaker,
}

struct Kept {
    notices: Vec<Notice>,
    /// How many of the statement's went before those, and how many of those are published.
    sent: usize,
    published: usize,
    bytes: usize,
    is_full: bool,
    is_silent: bool,
    memory: Reservation,
}

impl Kept {
    fn new(memory: &Account) -> Self {
        Self {
            notices: Vec::new(),
            sent: 0,
            published: 0,
            bytes: 0,
            is_full: false,
            is_silent: false,
            memory: memory.reservation(),
        }
    }
}

impl Notices {
    pub fn new(memory: &Account) -> Arc<Self> {
        Arc::new(Self { memory: memory.clone(), kept: Mutex::new(Kept::new(memory)), sender: AtomicWaker::new() })
    }

    pub fn push(&self, Notice { severity, report: notice }: &Notice) {
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_NOTICE_BYTES)].to_owned();
        let mut kept = SqlError::new(notice.state, cut(&notice.message));
        kept = notice.detail.iter().fold(kept, |kept, detail| kept.detail(cut(detail)));
        kept = notice.hint.iter().fold(kept, |kept, hint| kept.hint(cut(hint)));
        let Kept { notices, bytes, is_full, is_silent, memory, .. } = &mut *self.kept.lock();
        if *is_full || *is_silent {
            return;
        }
        let texts = kept.detail.iter().chain(&kept.hint);
        *bytes += NOTICE_BYTES + kept.message.len() + texts.map(|text| text.len()).sum::<usize>();
        *is_full = notices.len() == MAX_NOTICES || !memory.try_hoard(bytes.saturating_sub(UNRESERVED_NOTICE_BYTES));
        notices.push(if *is_full {
            SqlError::new(SqlState::WARNING, "further notices have been left out").into()
        } else {
            Notice { severity: *severity, report: kept }
        });
    }

    /// How many the statement has had.
    pub fn count(&self) -> usize {
        let kept = self.kept.lock();
        kept.sent + kept.notices.len()
    }

    /// Says that none of those so far will be taken back.
    pub fn publish(&self) {
        let mut kept = self.kept.lock();
        kept.published = kept.notices.len();
        if kept.published > 0 {
            self.sender.wake();
        }
    }

    /// Waits until some are published, and takes those. The reservation accounts for them.
    pub async fn next_published(&self) -> (Vec<Notice>, Reservation) {
        poll_fn(|context| {
            self.sender.register(context.waker());
            let mut kept = self.kept.lock();
            let published = std::mem::take(&mut kept.published);
            if published == 0 {
                return Poll::Pending;
            }
            let taken = kept.notices.drain(..published).collect();
            kept.sent += published;
            if !kept.notices.is_empty() {
                return Poll::Ready((taken, self.memory.reservation()));
            }
            let emptied = Kept { sent: kept.sent, is_silent: kept.is_silent, ..Kept::new(&self.memory) };
            Poll::Ready((taken, std::mem::replace(&mut *kept, emptied).memory))
        })
        .await
    }

    /// Forgets all but the first `count` and the published. The others are accounted for until [`Self::take`].
    pub fn truncate(&self, count: usize) {
        self.split_off(count);
    }

    /// Like [`Self::truncate`], but returns the others.
    pub fn split_off(&self, count: usize) -> Vec<Notice> {
        let mut kept = self.kept.lock();
        let count = count.saturating_sub(kept.sent).clamp(kept.published, kept.notices.len());
        kept.is_full &= kept.notices.len() == count;
        kept.notices.split_off(count)
    }

    pub fn is_silent(&self) -> bool {
        self.kept.lock().is_silent
    }

    /// While silent, it drops what it is given. Returns whether it was. [`Self::take`] ends a silence that was abandoned.
    pub fn set_silent(&self, is_silent: bool) -> bool {
        std::mem::replace(&mut self.kept.lock().is_silent, is_silent)
    }

    /// Returns them with the reservation that accounts for them.
    pub fn take(&self) -> (Vec<Notice>, Reservation) {
        let kept = std::mem::replace(&mut *self.kept.lock(), Kept::new(&self.memory));
        (kept.notices, kept.memory)
    }
}
