//! Ends waits that nothing else would.
//!
//! A dead segment is the coordinator's business. But two live segments can be cut off from each other alone, and a
//! connection can break just after its sender has finished. Then a site would wait for ever, so a site that has
//! waited a while asks the other whether it is still at work. Only progress rests on this clock, never an answer.
//!
//! On a full network, the question, the query's plan and the end of a stream can each spend a long time in a queue, and a starved
//! peer answers late. So a question is awaited while its link stays open, and a site gets longer if a plan or an end may be on its way.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use model::Site;
use model::call::{Address, Call, Lane};

use crate::Network;
use crate::mailbox::{Mailbox, MailboxKey, lost_contact};

const ROUND: Duration = Duration::from_secs(2);
/// A wait fails after this many rounds in which the other site was gone, since it was last seen at work ...
const PATIENCE: u32 = 5;
/// ... or after this many in which it was gone or in doubt.
const PATIENCE_IN_DOUBT: u32 = 30;
/// An open link does not keep a question open for more than this many rounds.
const LONGEST_QUESTION: u32 = 15;
const ROUNDS_BETWEEN_SWEEPS: u64 = 10;

/// Which of these queries is the peer running?
pub(crate) struct AtWork(pub(crate) Vec<MailboxKey>);

impl Call for AtWork {
    type Reply = Vec<Status>;
    const NAME: &'static str = "at_work";
    /// The lane whose health is in question, which is also the one that two segments already have open.
    const LANE: Lane = Lane::Rows;
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Status {
    AtWork,
    /// Its plan may not have arrived yet, or its last rows may not have.
    InDoubt,
    /// It has ended and has nothing more to send, or it does not answer.
    Gone,
}

/// Who waits, and for whom.
type Wait = (MailboxKey, Site);

/// The rounds since the other site was last seen at work.
#[derive(Clone, Copy, Default)]
struct Misses {
    gone: u32,
    all: u32,
}

pub(crate) fn start(network: &Arc<Network>) {
    let answerer = Arc::downgrade(network);
    network.handle(move |AtWork(keys)| {
        std::future::ready(Ok(answerer.upgrade().map(|network| statuses(&network, keys)).unwrap_or_default()))
    });
    let network = network.clone();
    tokio::spawn(async move {
        let mut misses = HashMap::new();
        let mut rounds = tokio::time::interval(ROUND);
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

fn statuses(network: &Network, keys: Vec<MailboxKey>) -> Vec<Status> {
    let is_sending_rows = network.is_sending_rows();
    let status = |key| {
        if network.mailboxes.get(key).is_some_and(|mailbox| mailbox.is_open()) {
            Status::AtWork
        } else if network.mailboxes.has_ended(key) && !is_sending_rows {
            Status::Gone
        } else {
            Status::InDoubt
        }
    };
    keys.into_iter().map(status).collect()
}

/// Returns a status for each wait, or nothing if the peer cannot be reached.
async fn ask(network: &Arc<Network>, address: &str, waits: &[(Arc<Mailbox>, Site)]) -> Vec<Status> {
    let question = AtWork(waits.iter().map(|(mailbox, site)| (mailbox.query, *site)).collect());
    // A peer whose kernel keeps the link open may be starved. If a segment is paused instead, the leader ends these queries.
    // If the leader is, another takes over, and the old one's queries are not worth waiting for.
    let is_worth_waiting = |(mailbox, site): &(Arc<Mailbox>, Site)| {
        mailbox.query.term >= network.mailboxes.latest_term() && mailbox.awaited().contains_key(site)
    };
    let may_yet_answer = || {
        // If the dial or the link fails, so does the question.
        network.link_to(address, AtWork::LANE).is_some_and(|link| link.is_sending())
            || waits.iter().any(is_worth_waiting)
    };
    let mut call = std::pin::pin!(network.call(address, &question));
    for _ in 0..LONGEST_QUESTION {
        match tokio::time::timeout(ROUND, &mut call).await {
            Ok(reply) => return reply.unwrap_or_default(),
            Err(_) if may_yet_answer() => {}
            Err(_) => break,
        }
    }
    Vec::new()
}

/// Takes and returns each wait's count of misses. A wait that is new this round is only noted.
async fn check_waits(network: &Arc<Network>, before: &HashMap<Wait, Misses>) -> HashMap<Wait, Misses> {
    let mut misses = HashMap::new();
    let mut by_peer = HashMap::<Address, Vec<(Arc<Mailbox>, Site)>>::new();
    for mailbox in network.mailboxes.all() {
        for (site, address) in mailbox.awaited() {
            let wait = ((mailbox.query, mailbox.here), site);
            misses.insert(wait, Misses::default());
            if before.contains_key(&wait) {
                by_peer.entry(address).or_default().push((mailbox.clone(), site));
            }
        }
    }
    let questions = by_peer.iter().map(|(address, waits)| ask(network, address, waits));
    let replies = join_all(questions.collect::<Vec<_>>()).await;
    for (waits, statuses) in by_peer.values().zip(replies) {
        for ((mailbox, site), status) in waits.iter().zip(statuses.into_iter().chain(std::iter::repeat(Status::Gone))) {
            if status == Status::AtWork {
                continue;
            }
            let wait = ((mailbox.query, mailbox.here), *site);
            let gone = before[&wait].gone + u32::from(status == Status::Gone);
            let all = before[&wait].all + 1;
            misses.insert(wait, Misses { gone, all });
            // The wait may have ended while the question was open.
            if (gone >= PATIENCE || all >= PATIENCE_IN_DOUBT) && mailbox.awaited().contains_key(site) {
                mailbox.fail(lost_contact(*site));
            }
        }
    }
    misses
}
