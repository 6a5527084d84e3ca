//! Makes the sessions and queries of all three coordinators look like those of one server.
//!
//! Each coordinator knows only its own. When somebody looks, it asks the others, and waits for those that have a link to the leader.
//!
//! Invariant: a coordinator that is dead or paused delays an answer by at most a few seconds, and is left out of it.

use std::sync::Arc;

use dispatch::{DURATIONS, QueryState, QueryStatus, Total};
use executor::ListJobs;
use futures::future::join_all;
use model::RoleId;
use model::call::{Call, TrafficClass};

use crate::{Activity, Monitor};

/// A session on any coordinator, at one moment.
pub struct SessionStatus {
    pub pid: i32,
    /// The role that logged in.
    pub role: RoleId,
    pub activity: Activity,
}

/// What may be done to a session from outside.
#[derive(Clone, Copy)]
pub enum Signal {
    Cancel,
    /// A client's cancel request, which counts only if it has the session's secret.
    CancelWithSecret(i32),
    Terminate,
}

pub(crate) struct ListSessions;

impl Call for ListSessions {
    type Reply = Vec<SessionStatus>;
    const NAME: &'static str = "list_sessions";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Which of the open and the recent queries are wanted, and in how much detail.
#[derive(Clone)]
pub struct ListQueries {
    /// What to ask the sites that are still at work, if anything.
    pub progress: Option<ListJobs>,
    /// Their numbers in order, if not all are wanted.
    pub only: Option<Vec<u64>>,
}

impl Call for ListQueries {
    type Reply = Vec<QueryStatus>;
    const NAME: &'static str = "list_queries";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

pub(crate) struct GetQueryTotals;

impl Call for GetQueryTotals {
    /// In the order of [`total_keys`].
    type Reply = Vec<Total>;
    const NAME: &'static str = "query_totals";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

pub(crate) struct SignalSession {
    pub pid: i32,
    pub signal: Signal,
}

impl Call for SignalSession {
    type Reply = ();
    const NAME: &'static str = "signal_session";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Each final state, with each position in [`DURATIONS`].
fn total_keys() -> impl Iterator<Item = (QueryState, usize)> {
    QueryState::ENDINGS.into_iter().flat_map(|ending| (0..DURATIONS.len()).map(move |at| (ending, at)))
}

/// Answers the other coordinators from now on.
pub(crate) fn serve(monitor: &Arc<Monitor>) {
    let network = &monitor.network;
    let asked = monitor.clone();
    network.handle(move |ListSessions| std::future::ready(Ok(asked.own_sessions())));
    let asked = monitor.clone();
    network.handle(move |GetQueryTotals| std::future::ready(Ok(asked.own_totals())));
    let asked = monitor.clone();
    network.handle(move |SignalSession { pid, signal }| {
        asked.signal_own(pid, signal);
        std::future::ready(Ok(()))
    });
    let asked = monitor.clone();
    network.handle(move |question: ListQueries| {
        let monitor = asked.clone();
        async move { Ok(monitor.own_queries(&question).await) }
    });
}

impl Monitor {
    fn own_sessions(&self) -> Vec<SessionStatus> {
        let sessions = self.sessions.all().into_iter();
        sessions.map(|it| SessionStatus { pid: it.pid, role: it.role, activity: it.activity().clone() }).collect()
    }

    /// The oldest comes first.
    pub async fn all_sessions(&self) -> Vec<SessionStatus> {
        let mut sessions: Vec<_> = self.others.ask_all(&ListSessions).await.into_iter().flatten().collect();
        sessions.extend(self.own_sessions());
        sessions.sort_by_key(|session| session.activity.backend_start);
        sessions
    }

    /// The earliest comes first.
    pub async fn all_queries(&self, question: ListQueries) -> Vec<QueryStatus> {
        let (mut queries, others) = tokio::join!(self.own_queries(&question), self.others.ask_all(&question));
        queries.extend(others.into_iter().flatten());
        queries.sort_by_key(|status| (status.arrived, status.id));
        queries
    }

    fn own_totals(&self) -> Vec<Total> {
        total_keys().map(|(ending, at)| self.dispatcher.queries.total(ending, at)).collect()
    }

    /// For each final state and each bound in [`DURATIONS`], the queries that have ended on the coordinators that are up.
    pub async fn all_totals(&self) -> Vec<(QueryState, f64, Total)> {
        let mut totals = self.own_totals();
        for others in self.others.ask_all(&GetQueryTotals).await {
            for (total, other) in totals.iter_mut().zip(others) {
                total.queries += other.queries;
                total.elapsed += other.elapsed;
                total.queued += other.queued;
            }
        }
        total_keys().zip(totals).map(|((ending, at), total)| (ending, DURATIONS[at], total)).collect()
    }

    fn signal_own(&self, pid: i32, signal: Signal) {
        let Some(session) = self.sessions.get(pid) else { return };
        match signal {
            Signal::CancelWithSecret(secret) if secret != session.secret => {}
            Signal::Cancel | Signal::CancelWithSecret(_) => session.cancel(),
            Signal::Terminate => session.terminate("terminating connection due to administrator command"),
        }
    }

    /// Signals a session on any coordinator, whether or not the returned future is awaited. It ends when that is done.
    pub fn signal(self: &Arc<Self>, pid: i32, signal: Signal) -> impl Future<Output = ()> + use<> {
        self.signal_own(pid, signal);
        let owner = leader::coordinator_of(pid);
        let monitor = self.clone();
        let send = async move { monitor.others.ask(owner, &SignalSession { pid, signal }).await };
        let sent = (owner != self.locator.coordinator().id()).then(|| self.runtime.spawn(send));
        async move { drop(join_all(sent).await) }
    }
}
