//! Ends waits that nothing else would.
//!
//! A dead segment is the coordinator's business. But two live segments can be cut off from each other alone, and a
//! connection can break just after its sender has finished. Then a site would wait for ever, so a site that has
//! waited a while asks the other whether it is still at work. Only progress rests on this clock, never an answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use model::Site;
use model::call::{Address, Call, Lane};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::mailbox::{Mailbox, MailboxKey, lost_contact};

const ROUND: Duration = Duration::from_secs(2);
/// A wait fails after this many rounds in a row in which the other site was not seen at work.
const PATIENCE: u32 = 5;
const ROUNDS_BETWEEN_SWEEPS: u64 = 10;

/// Which of these queries is the peer running?
#[derive(Serialize, Deserialize)]
struct AtWork(Vec<MailboxKey>);

impl Call for AtWork {
    type Reply = Vec<bool>;
    const NAME: &'static str = "at_work";
    /// The lane whose health is in question, which is also the one that two segments already have open.
    const LANE: Lane = Lane::Rows;
}

/// Who waits, and for whom.
type Wait = (MailboxKey, Site);

pub(crate) fn start(network: &Arc<Network>) {
    let mailboxes = network.mailboxes.clone();
    network.handle(move |AtWork(keys)| {
        let at_work = keys.into_iter().map(|key| mailboxes.get(key).is_some_and(|mailbox| mailbox.is_open()));
        std::future::ready(Ok(at_work.collect()))
    });
    let network = network.clone();
    tokio::spawn(async move {
        let (mut misses, mut rounds) = (HashMap::new(), tokio::time::interval(ROUND));
        rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for round in 1.. {
            rounds.tick().await;
            misses = check_waits(&network, &misses).await;
            network.close_idle_connections();
            if round % ROUNDS_BETWEEN_SWEEPS == 0 {
                network.mailboxes.sweep();
            }
        }
    });
}

/// Takes and returns each wait's count of misses. A wait that is new this round is only noted.
async fn check_waits(network: &Arc<Network>, before: &HashMap<Wait, u32>) -> HashMap<Wait, u32> {
    let mut misses = HashMap::new();
    let mut by_peer = HashMap::<Address, Vec<(Arc<Mailbox>, Site)>>::new();
    for mailbox in network.mailboxes.all() {
        for (site, address) in mailbox.awaited() {
            let wait = ((mailbox.query, mailbox.here), site);
            misses.insert(wait, 0);
            if before.contains_key(&wait) {
                by_peer.entry(address).or_default().push((mailbox.clone(), site));
            }
        }
    }
    let ask = async |(address, waits): (&Address, &Vec<(Arc<Mailbox>, Site)>)| {
        let question = AtWork(waits.iter().map(|(mailbox, site)| (mailbox.query, *site)).collect());
        tokio::time::timeout(ROUND, network.call(address, &question))
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or_default()
    };
    let replies = join_all(by_peer.iter().map(ask).collect::<Vec<_>>()).await;
    for (waits, at_work) in by_peer.values().zip(replies) {
        for (_, (mailbox, site)) in waits.iter().enumerate().filter(|(i, _)| at_work.get(*i) != Some(&true)) {
            let wait = ((mailbox.query, mailbox.here), *site);
            misses.insert(wait, before[&wait] + 1);
            if misses[&wait] >= PATIENCE {
                mailbox.fail(lost_contact(*site));
            }
        }
    }
    misses
}
