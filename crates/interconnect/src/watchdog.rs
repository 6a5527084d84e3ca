//! Ends waits that nothing else would.
//!
//! A dead segment is the coordinator's business. But two live segments can be cut off from each other alone, and a
//! connection can break just after its sender has finished. Then a site would wait for ever, so a site that has
//! waited a while asks the other whether it is still at work. Only progress rests on this clock, never an answer.
//!
//! On a full network, the question, the query's plan and the end of a stream can each spend a long time in a queue, and a starved
//! peer answers late. So a question is awaited while its link stays open, and a site gets longer if a plan or an end may be on its way.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::Site;
use model::call::{Address, Call, TrafficClass};

use crate::Network;
use crate::mailbox::{Mailbox, MailboxKey, lost_contact};

const ROUND: Duration = Duration::from_secs(2);
/// A round waits this long for its own questions, so that a starved cluster is asked less often.
const MAX_ROUND: Duration = Duration::from_secs(12);
/// A wait fails after this many rounds in which the other site was gone, since it was last seen at work ...
const TIMEOUT: u32 = 5;
/// ... or after this many in which it was gone or in doubt.
const IN_DOUBT_TIMEOUT: u32 = 30;
/// An open link does not keep a question open for more than this many rounds.
const MAX_QUESTION: u32 = 15;
const ROUNDS_BETWEEN_SWEEPS: u64 = 10;

/// Which of these queries is the peer running?
pub(crate) struct AtWork(pub(crate) Vec<MailboxKey>);

impl Call for AtWork {
    type Reply = Vec<Status>;
    const NAME: &'static str = "at_work";
    /// The traffic class whose health is in question, which is also the one that two segments already have open.
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Rows;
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
        let mut watch = Watch::default();
        let mut questions = FuturesUnordered::new();
        let mut rounds = tokio::time::interval(ROUND);
        rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for round in 1.. {
            loop {
                tokio::select! {
                    Some((address, waits, statuses)) = questions.next() => watch.note_answer(address, waits, statuses),
                    _ = rounds.tick() => break,
                }
            }
            let mut asked = Vec::new();
            for (address, waits) in watch.next_questions(&network) {
                asked.push(address.clone());
                let network = &network;
                questions.push(async move {
                    let statuses = ask(network, &address, &waits).await;
                    (address, waits, statuses)
                });
            }
            let answers = async {
                while asked.iter().any(|address| watch.being_asked.contains(address))
                    && let Some((address, waits, statuses)) = questions.next().await
                {
                    watch.note_answer(address, waits, statuses);
                }
            };
            let _ = tokio::time::timeout(MAX_ROUND, answers).await;
            network.close_idle_connections(std::time::Instant::now());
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
        network.link_to(address, AtWork::TRAFFIC_CLASS).is_some_and(|link| link.is_sending())
            || waits.iter().any(is_worth_waiting)
    };
    let mut call = std::pin::pin!(network.call(address, &question));
    for _ in 0..MAX_QUESTION {
        match tokio::time::timeout(ROUND, &mut call).await {
            Ok(reply) => return reply.unwrap_or_default(),
            Err(_) if may_yet_answer() => {}
            Err(_) => break,
        }
    }
    Vec::new()
}

/// Each peer has one question at a time, so one that is slow to answer holds up only the round that asked it.
#[derive(Default)]
struct Watch {
    misses: HashMap<Wait, Misses>,
    being_asked: HashSet<Address>,
}

impl Watch {
    /// A wait that is new this round is only noted.
    fn next_questions(&mut self, network: &Network) -> HashMap<Address, Vec<(Arc<Mailbox>, Site)>> {
        let before = std::mem::take(&mut self.misses);
        let mut by_peer = HashMap::<Address, Vec<_>>::new();
        for mailbox in network.mailboxes.all() {
            for (site, address) in mailbox.awaited() {
                let wait = ((mailbox.query, mailbox.here), site);
                self.misses.insert(wait, before.get(&wait).copied().unwrap_or_default());
                if before.contains_key(&wait) && !self.being_asked.contains(&address) {
                    by_peer.entry(address).or_default().push((mailbox.clone(), site));
                }
            }
        }
        self.being_asked.extend(by_peer.keys().cloned());
        by_peer
    }

    fn note_answer(&mut self, address: Address, waits: Vec<(Arc<Mailbox>, Site)>, statuses: Vec<Status>) {
        self.being_asked.remove(&address);
        for ((mailbox, site), status) in waits.iter().zip(statuses.into_iter().chain(std::iter::repeat(Status::Gone))) {
            let Some(misses) = self.misses.get_mut(&((mailbox.query, mailbox.here), *site)) else { continue };
            *misses = match status {
                Status::AtWork => Misses::default(),
                _ => Misses { gone: misses.gone + u32::from(status == Status::Gone), all: misses.all + 1 },
            };
            // The wait may have ended while the question was open.
            if (misses.gone >= TIMEOUT || misses.all >= IN_DOUBT_TIMEOUT) && mailbox.awaited().contains_key(site) {
                mailbox.fail(lost_contact(*site));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use memory::Account;
    use model::{ClusterId, MotionId, QueryId, SegmentId, Term};
    use tokio::time::Instant;

    use super::*;
    use crate::{Credentials, Leg};

    #[tokio::test]
    async fn nobody_is_asked_again_while_a_round_waits_for_a_starved_peer() {
        let began = Instant::now();
        let [here, quick, starved] = [(); 3].map(|()| Network::new(Credentials::new(ClusterId(1), b"key", None)));
        let mut routes = Vec::new();
        for (segment, network) in (0..).zip([&here, &quick, &starved]) {
            routes.push((Site::Segment(SegmentId(segment)), network.listen("127.0.0.1:0").await.unwrap().to_string()));
        }
        let (asked, mut questions) = tokio::sync::mpsc::unbounded_channel();
        quick.handle(move |AtWork(keys)| {
            let _ = asked.send(());
            std::future::ready(Ok(vec![Status::AtWork; keys.len()]))
        });
        starved.handle(|AtWork(_)| std::future::pending());

        let sites: Vec<_> = routes.iter().map(|(site, _)| *site).collect();
        let query = QueryId { term: Term(1), sequence: 1, attempt: 0 };
        let streams = here.streams(query, sites[0], routes, 1 << 20, 2, Account::standalone(1 << 30));
        let receiver = streams.receiver((MotionId(1), Leg::First), &sites[1..]);
        for _ in 0..2 {
            tokio::select! {
                biased;
                _ = receiver.next() => panic!("the wait has ended"),
                _ = questions.recv() => {}
            }
        }
        // A busy machine can only make this longer.
        assert!(began.elapsed() >= MAX_ROUND);
    }
}
