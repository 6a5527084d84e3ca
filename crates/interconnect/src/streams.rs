//! What an executor holds of a query's motions, from which it makes their sending and receiving ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use memory::Account;
use model::call::Address;
use model::{MotionId, QueryId, Site};
use packing::Compression;
use parking_lot::Mutex;

use crate::mailbox::{Mailbox, lost_contact};
use crate::{MotionReceiver, MotionSender, Network};

/// A motion that is relayed has two legs, each with streams and a budget of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Leg {
    First,
    Second,
    /// Before each leg, a sender with few rows may hand them to another sender.
    FirstHandover,
    SecondHandover,
}

pub type Channel = (MotionId, Leg);

/// This process's ends of a query's motions. Dropping it, and all that it made, frees whatever they had buffered.
#[derive(Clone)]
pub struct Streams {
    ends: Arc<Ends>,
    allowance: usize,
    withheld: usize,
    has_standing_credit: bool,
    /// For rows that leave this machine, and for those that do not.
    compression: [Compression; 2],
}

pub(crate) struct Ends {
    pub network: Arc<Network>,
    pub mailbox: Arc<Mailbox>,
    pub budget: usize,
    pub memory: Account,
    motion_offset: AtomicU16,
}

impl Drop for Ends {
    fn drop(&mut self) {
        self.network.mailboxes.end(&self.mailbox);
    }
}

impl Network {
    /// `routes` names every site that this one may talk to. Each channel's receiver grants room from a pool of half
    /// of `budget` bytes, and each of its senders may have `allowance` bytes on the way without asking.
    pub fn streams(
        self: &Arc<Self>,
        query: QueryId,
        here: Site,
        routes: Vec<(Site, Address)>,
        budget: usize,
        allowance: usize,
        memory: Account,
    ) -> Streams {
        let mailbox = self.mailboxes.get_or_make(query, here).unwrap_or_else(|| {
            // The plan came so late that its early rows were thrown away.
            let mailbox = Arc::new(Mailbox { query, here, state: Mutex::default() });
            mailbox.fail(lost_contact(Site::Coordinator));
            mailbox
        });
        mailbox.state.lock().routes = routes.into_iter().collect();
        let ends = Ends { network: self.clone(), mailbox, budget, memory, motion_offset: 0.into() };
        Streams {
            ends: Arc::new(ends),
            allowance,
            withheld: 0,
            has_standing_credit: false,
            compression: [Compression::Tight, Compression::None],
        }
    }
}

impl Streams {
    pub fn allowance(&self) -> usize {
        self.allowance
    }

    /// The same streams with another allowance. Both ends of a channel must agree on it.
    #[must_use]
    pub fn with_allowance(&self, allowance: usize) -> Self {
        Self { allowance, ..self.clone() }
    }

    /// The same streams, whose allowance rises to this once a sender has asked a receiver that is reading.
    #[must_use]
    pub fn rising_to(self, allowance: usize) -> Self {
        Self { withheld: allowance.saturating_sub(self.allowance), ..self }
    }

    /// The same streams, whose receivers lend larger allowances and whose rows carry refills and their senders' progress.
    #[must_use]
    pub fn with_standing_credit(self) -> Self {
        Self { has_standing_credit: true, ..self }
    }

    /// The same streams, which use [`Compression::Tightest`] between machines or, for tests, `everywhere`.
    #[must_use]
    pub fn with_tightest_rows(self, everywhere: bool) -> Self {
        let within = if everywhere { Compression::Tightest } else { Compression::None };
        Self { compression: [Compression::Tightest, within], ..self }
    }

    /// Bytes are worth compressing only if they leave this machine.
    fn compression_for(&self, receivers: &[Site]) -> Compression {
        let state = self.ends.mailbox.state.lock();
        let machine = |site: &Site| Some(state.routes.get(site)?.rsplit_once(':')?.0);
        let here = machine(&self.ends.mailbox.here);
        self.compression[usize::from(receivers.iter().all(|receiver| machine(receiver) == here))]
    }

    /// Adds `offset` to the motion of each channel that is opened from now on. A channel can be used only once, so this is
    /// how the sites run a motion again.
    pub fn set_motion_offset(&self, offset: u16) {
        self.ends.motion_offset.store(offset, Relaxed);
    }

    fn offset(&self, (motion, leg): Channel) -> Channel {
        (MotionId(motion.0 + self.ends.motion_offset.load(Relaxed)), leg)
    }

    pub fn sender(&self, channel: Channel, receivers: &[Site]) -> MotionSender {
        MotionSender {
            ends: self.ends.clone(),
            allowance: self.allowance,
            compression: self.compression_for(receivers),
            channel: self.offset(channel),
            receivers: receivers.to_vec(),
            has_standing_credit: self.has_standing_credit,
            rows_queued: 0.into(),
            traffic: Mutex::default(),
        }
    }

    pub fn receiver(&self, channel: Channel, senders: &[Site]) -> MotionReceiver {
        MotionReceiver {
            ends: self.ends.clone(),
            allowance: self.allowance + self.withheld,
            withheld: self.withheld,
            channel: self.offset(channel),
            senders: senders.to_vec(),
            may_lend: self.has_standing_credit,
            is_unhurried: false,
            is_open: Mutex::new(false),
        }
    }
}
