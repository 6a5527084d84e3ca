//! Knows which clients are inside a transaction, so that a drain can end their sessions between two.
//!
//! A client is *busy* from the first message of a transaction, or of a statement outside one, until it has been told
//! that the session is ready and idle. A *pause* keeps idle clients from becoming busy. A *dismissed* client is sent
//! 57P01 as soon as it is idle.
//!
//! Invariant: no client becomes busy after its dismissal, or during a pause without a [pass](Clients::let_pass), and no
//! busy client is interrupted.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use model::{CoordinatorId, Result, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// The clients whose sessions are on this coordinator.
#[derive(Default)]
pub(crate) struct Clients {
    state: Mutex<State>,
    pause_ended: Notify,
}

#[derive(Default)]
struct State {
    clients: HashMap<u64, Client>,
    last_id: u64,
    is_paused: bool,
    /// The end of a pause that the leader has asked of this standby. It needs one, since that leader may fail.
    paused_until: Option<Instant>,
    /// The holders of advisory locks whose clients may begin one transaction in spite of a pause.
    passes: Vec<TxnId>,
    /// Whether this standby last told the leader that no client depends on it.
    is_quiet: bool,
}

struct Client {
    /// The coordinator to which it connected.
    entry: CoordinatorId,
    busy_since: Option<Instant>,
    /// Whether its open transaction would not notice a change of leader, were this coordinator a standby.
    outlasts_leader: bool,
    /// The holder of the advisory locks that it had when it last became idle.
    lock_holder: Option<TxnId>,
    dismissal: CancellationToken,
}

impl Clients {
    /// The client is busy at first, since opening a session takes a snapshot.
    pub fn register(self: &Arc<Self>, entry: CoordinatorId) -> ClientLease {
        let dismissal = CancellationToken::new();
        let mut state = self.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        let client = Client {
            entry,
            busy_since: Some(Instant::now()),
            outlasts_leader: false,
            lock_holder: None,
            dismissal: dismissal.clone(),
        };
        state.clients.insert(id, client);
        ClientLease { clients: self.clone(), id, is_busy: true, dismissal }
    }

    /// Dismisses the clients that connected to some coordinators, and returns how many of them are still there.
    pub fn dismiss(&self, is_meant: impl Fn(CoordinatorId) -> bool) -> usize {
        let state = self.state.lock();
        let meant = state.clients.values().filter(|client| is_meant(client.entry));
        meant.inspect(|client| client.dismissal.cancel()).count()
    }

    /// When the oldest transaction that is open began.
    pub fn busy_since(&self) -> Option<Instant> {
        self.state.lock().clients.values().filter_map(|client| client.busy_since).min()
    }

    /// The same for a standby to tell its leader, among the transactions that a change of leader could fail.
    pub fn report_dependents(&self) -> Option<Instant> {
        let state = &mut *self.state.lock();
        let dependents = state.clients.values().filter(|client| !client.outlasts_leader);
        let since = dependents.filter_map(|client| client.busy_since).min();
        state.is_quiet = since.is_none();
        since
    }

    /// Registers a request that cannot be repeated as a busy client. It first waits out a pause in which the leader has
    /// been told that it may hand over.
    pub async fn register_dependent(self: &Arc<Self>, entry: CoordinatorId) -> ClientLease {
        loop {
            let pause_ended = self.pause_ended.notified();
            // Registering comes first, so that either the next report has this or this finds the last report.
            let lease = self.register(entry);
            let quiet_until = {
                let state = self.state.lock();
                state.paused_until.filter(|until| state.is_quiet && *until > Instant::now())
            };
            let Some(until) = quiet_until else { return lease };
            drop(lease);
            drop(tokio::time::timeout_at(until, pause_ended).await);
        }
    }

    /// Lets the idle clients of these holders begin one transaction each in spite of a pause. Earlier passes lapse.
    pub fn let_pass(&self, holders: &[TxnId]) {
        self.state.lock().passes = holders.to_vec();
        if !holders.is_empty() {
            self.pause_ended.notify_waiters();
        }
    }

    /// Pauses the clients for so long from now, whatever was asked before.
    pub fn pause_for(&self, duration: Duration) {
        self.state.lock().paused_until = Instant::now().checked_add(duration);
        self.pause_ended.notify_waiters();
    }

    pub fn pause(&self) -> Pause<'_> {
        let was_paused = std::mem::replace(&mut self.state.lock().is_paused, true);
        assert!(!was_paused, "only the leader's one drain task pauses clients");
        Pause { clients: self, ends_sessions: false }
    }
}

/// Lasts until it is dropped.
pub(crate) struct Pause<'a> {
    clients: &'a Clients,
    /// Whether every client is dismissed when the pause ends, before any can go on.
    pub ends_sessions: bool,
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        if self.ends_sessions {
            self.clients.dismiss(|_| true);
        }
        self.clients.state.lock().is_paused = false;
        self.clients.pause_ended.notify_waiters();
    }
}

/// One client's registration, which lasts as long as its connection.
pub struct ClientLease {
    clients: Arc<Clients>,
    id: u64,
    is_busy: bool,
    dismissal: CancellationToken,
}

impl ClientLease {
    /// Called before acting on any message. Between transactions it waits out a pause, and fails after a dismissal.
    pub async fn become_busy(&mut self) -> Result<()> {
        while !self.is_busy {
            let pause_ended = self.clients.pause_ended.notified();
            let paused_until = {
                let mut state = self.clients.state.lock();
                let paused_until = state.paused_until.filter(|until| *until > Instant::now());
                if self.dismissal.is_cancelled() {
                    return Err(dismissed());
                }
                let has_pass = state.clients[&self.id].lock_holder.is_some_and(|it| state.passes.contains(&it));
                if has_pass || !state.is_paused && paused_until.is_none() {
                    let client = state.clients.get_mut(&self.id).expect("a client is registered while its lease lasts");
                    let earlier = client.busy_since.replace(Instant::now());
                    assert!(earlier.is_none(), "a drain must not take an idle client for a busy one");
                    self.is_busy = true;
                    break;
                }
                paused_until
            };
            match paused_until {
                Some(until) => drop(tokio::time::timeout_at(until, pause_ended).await),
                None => pause_ended.await,
            }
        }
        Ok(())
    }

    /// Called before [`ClientLease::become_idle`], with the holder of the advisory locks that the session keeps.
    pub fn note_locks(&self, holder: Option<TxnId>) {
        let mut state = self.clients.state.lock();
        // It may have just freed the lock for which it had a pass, and must not use that to join the queue again.
        state.passes.retain(|it| Some(*it) != holder);
        state.clients.entry(self.id).and_modify(|client| client.lock_holder = holder);
    }

    /// Called whenever the client has been told that the session is ready.
    pub fn note_outlasts_leader(&self, outlasts_leader: bool) {
        self.clients.state.lock().clients.entry(self.id).and_modify(|client| client.outlasts_leader = outlasts_leader);
    }

    /// Called once the client has been told that no transaction is open.
    pub fn become_idle(&mut self) {
        self.is_busy = false;
        self.clients.state.lock().clients.entry(self.id).and_modify(|client| client.busy_since = None);
    }

    /// Returns the error with which to end the session, once it is dismissed. Never returns for a busy client.
    pub async fn dismissed(&self) -> SqlError {
        if self.is_busy {
            std::future::pending::<()>().await;
        }
        self.dismissal.cancelled().await;
        dismissed()
    }
}

impl Drop for ClientLease {
    fn drop(&mut self) {
        self.clients.state.lock().clients.remove(&self.id);
    }
}

fn dismissed() -> SqlError {
    SqlError::new(SqlState::ADMIN_SHUTDOWN, "terminating connection because its coordinator is being drained")
        .detail("No transaction was open, and any statement that was sent since the last one ended has not been run.")
        .hint("Connect again.")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_dismissed_client_finishes_its_transaction_and_begins_no_other() {
        let clients = Arc::new(Clients::default());
        let mut lease = clients.register(CoordinatorId(1));
        assert_eq!(clients.dismiss(|entry| entry == CoordinatorId(1)), 1);
        assert_eq!(lease.become_busy().now_or_never(), Some(Ok(())));
        assert_eq!(lease.dismissed().now_or_never(), None);
        lease.become_idle();
        assert_eq!(lease.become_busy().now_or_never(), Some(Err(dismissed())));
    }

    #[test]
    fn a_pass_admits_its_own_client_once_and_lapses_with_the_next_passes() {
        let clients = Arc::new(Clients::default());
        let [first, second] = [1, 2].map(|sequence| TxnId { term: model::Term(1), sequence });
        let mut lease = clients.register(CoordinatorId(0));
        lease.note_locks(Some(first));
        lease.become_idle();
        let _pause = clients.pause();
        clients.let_pass(&[first]);
        clients.let_pass(&[second]);
        let mut held = Box::pin(lease.become_busy());
        assert_eq!((&mut held).now_or_never(), None);
        clients.let_pass(&[first]);
        assert_eq!(held.now_or_never(), Some(Ok(())));
        lease.note_locks(Some(first));
        lease.become_idle();
        assert_eq!(lease.become_busy().now_or_never(), None);
    }

    #[tokio::test]
    async fn a_request_that_cannot_be_repeated_is_either_reported_or_held() {
        let clients = Arc::new(Clients::default());
        let request = || Box::pin(clients.register_dependent(CoordinatorId(1)));
        let earlier = request().await;
        clients.pause_for(Duration::from_secs(3600));
        assert!(clients.report_dependents().is_some());
        assert!(request().now_or_never().is_some());
        drop(earlier);
        assert_eq!(clients.report_dependents(), None);
        let mut held = request();
        assert!((&mut held).now_or_never().is_none());
        assert_eq!(clients.report_dependents(), None);
        clients.pause_for(Duration::ZERO);
        assert!(held.now_or_never().is_some());
    }

    #[test]
    fn a_pause_holds_an_idle_client_and_then_lets_it_go_on_or_dismisses_it() {
        for (ends_sessions, outcome) in [(false, Ok(())), (true, Err(dismissed()))] {
            let clients = Arc::new(Clients::default());
            let mut lease = clients.register(CoordinatorId(0));
            lease.become_idle();
            let mut pause = clients.pause();
            let mut held = Box::pin(lease.become_busy());
            assert_eq!((&mut held).now_or_never(), None);
            assert_eq!(clients.busy_since(), None);
            pause.ends_sessions = ends_sessions;
            drop(pause);
            assert_eq!(held.now_or_never(), Some(outcome));
        }
    }
}
