//! Tells the segments which attempts at a write will never count, so that their files go before the transaction ends.
//!
//! Nothing depends on this: a copy that is never reached keeps them until then. A copy refuses whoever names an abandoned statement, so a mistake here could
//! fail a transaction, but not change its rows.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use leader::LeaderHandle;
use model::call::Address;
use model::{SegmentId, TxnId};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use segment_api::Abandon;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::query::Dispatch;

const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const RETRY_FOR: Duration = Duration::from_secs(600);

/// Bounds the calls that are being repeated, since a loop may abandon any number of statements while a host is away.
static RETRIES: Semaphore = Semaphore::const_new(256);

/// Statement numbers that do not count yet. Dropping it abandons them.
pub struct Uncounted {
    leader: LeaderHandle,
    txn: Option<TxnId>,
    runtime: tokio::runtime::Handle,
    sent: Mutex<Sent>,
}

#[derive(Default)]
struct Sent {
    statements: RoaringBitmap,
    segments: BTreeSet<SegmentId>,
    /// The copies that have run them. One that has lost its role since still has its files.
    addresses: BTreeSet<Address>,
}

impl Dispatch {
    pub fn uncounted(&self) -> Uncounted {
        Uncounted::new(&self.view.leader, self.view.txn)
    }
}

impl Uncounted {
    pub fn new(leader: &LeaderHandle, txn: Option<TxnId>) -> Uncounted {
        Uncounted { leader: leader.clone(), txn, runtime: tokio::runtime::Handle::current(), sent: Mutex::default() }
    }

    pub fn add(&self, statements: impl IntoIterator<Item = u32>, segments: &[SegmentId]) {
        let mut sent = self.sent.lock();
        sent.statements.extend(statements);
        sent.segments.extend(segments);
    }

    pub(crate) fn add_copies(&self, addresses: impl Iterator<Item = Address>) {
        self.sent.lock().addresses.extend(addresses);
    }

    /// Leaves all of them to the caller.
    pub fn release(&self) {
        self.sent.lock().statements.clear();
    }

    pub(crate) fn abandon_all_but(&self, kept: &RoaringBitmap) {
        let sent = &mut *self.sent.lock();
        let statements = &sent.statements - kept;
        sent.statements &= kept;
        let Some(txn) = self.txn else { return };
        if statements.is_empty() {
            return;
        }
        let members = sent.segments.iter().flat_map(|segment| self.leader.members(*segment)).flatten();
        sent.addresses.extend(members.map(|place| self.leader.address_of(place)));
        let call = std::sync::Arc::new(Abandon { txn, statements });
        for address in sent.addresses.clone() {
            let network = self.leader.network().clone();
            let call = call.clone();
            self.runtime.spawn(async move {
                let is_told = || timeout(TIMEOUT, network.call(&address, &*call)).map(|it| matches!(it, Ok(Ok(()))));
                if is_told().await {
                    return;
                }
                let Ok(_turn) = RETRIES.try_acquire() else { return };
                let repeat = async {
                    while !is_told().await {
                        sleep(RETRY_AFTER).await;
                    }
                };
                let _gave_up = timeout(RETRY_FOR, repeat).await;
            });
        }
    }
}

impl Drop for Uncounted {
    fn drop(&mut self) {
        memory::charge_to_process(|| self.abandon_all_but(&RoaringBitmap::new()));
    }
}
