//! Knows which clients are inside a transaction, so that a drain can end their sessions between two.
//!
//! A client is *busy* from the first message of a transaction, or of a statement outside one, until it has been told
//! that the session is ready and idle. A *pause* keeps idle clients from becoming busy. A *dismissed* client is sent
//! 57P01 as soon as it is idle.
//!
//! A standby's sessions outlast a handover, so it reports only the busy clients that [depend](Dependence) on the leader.
//!
//! Invariant: no client becomes busy after its dismissal, or during a pause without a [pass](Clients::let_pass), and no
//! busy client is interrupted. No statement begins to depend on a leader whose last news was that none does.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use model::{CoordinatorId, Result, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// When a change of leader could fail a transaction on a standby.
#[derive(Clone, Copy, PartialEq)]
pub enum Dependence {
    /// The next leader inherits it, with its running statement.
    Never,
    /// It has only read. A read that meets an election runs again, and some cannot.
    InStatements,
    /// It has a cursor, or locks that no leader would inherit.
    Throughout,
}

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
    /// Whether this leader sends its clients to the standbys, as it is about to hand over.
    is_leaving: bool,
}

impl State {
    /// Until when the leader may be handing over, in the belief that no client here depends on it.
    fn quiet_until(&self) -> Option<Instant> {
        self.paused_until.filter(|until| self.is_quiet && *until > Instant::now())
    }

    fn client(&mut self, id: u64) -> &mut Client {
        self.clients.get_mut(&id).expect("a client is registered while its lease lasts")
    }
}

struct Client {
    /// The coordinator to which it connected.
    entry: CoordinatorId,
    busy_since: Option<Instant>,
    /// Since when a change of leader could fail its work, were this coordinator a standby.
    depends_since: Option<Instant>,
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
            depends_since: Some(Instant::now()),
            lock_holder: None,
            dismissal: dismissal.clone(),
        };
        state.clients.insert(id, client);
        ClientLease { clients: self.clone(), id, is_busy: true, is_between_reads: false, dismissal }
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
        let since = state.clients.values().filter_map(|client| client.depends_since).min();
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
            let Some(until) = self.state.lock().quiet_until() else { return lease };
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

    pub fn is_leaving(&self) -> bool {
        self.state.lock().is_leaving
    }

    pub fn set_leaving(&self, is_leaving: bool) {
        self.state.lock().is_leaving = is_leaving;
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
    /// Whether it is busy, and will depend on the leader again with its next message.
    is_between_reads: bool,
    dismissal: CancellationToken,
}

impl ClientLease {
    /// Called before acting on any message. Between transactions it waits out a pause, and fails after a dismissal.
    pub async fn become_busy(&mut self) -> Result<()> {
        if self.is_between_reads {
            self.resume_reading().await;
        }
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
                    let client = state.client(self.id);
                    client.depends_since = Some(Instant::now());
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

    /// The next report has this client. So it waits only for that, or for a handover that has begun, and cannot hold up
    /// another client that the leader is waiting for.
    async fn resume_reading(&mut self) {
        self.clients.state.lock().client(self.id).depends_since = Some(Instant::now());
        loop {
            let pause_changed = self.clients.pause_ended.notified();
            let Some(until) = self.clients.state.lock().quiet_until() else { break };
            drop(tokio::time::timeout_at(until, pause_changed).await);
        }
        self.is_between_reads = false;
    }

    /// Called before [`ClientLease::become_idle`], with the holder of the advisory locks that the session keeps.
    pub fn note_locks(&self, holder: Option<TxnId>) {
        let mut state = self.clients.state.lock();
        // It may have just freed the lock for which it had a pass, and must not use that to join the queue again.
        state.passes.retain(|it| Some(*it) != holder);
        state.clients.entry(self.id).and_modify(|client| client.lock_holder = holder);
    }

    /// Called whenever the client has been told that the session is ready, and a transaction is open.
    pub fn note_dependence(&mut self, dependence: Dependence) {
        self.is_between_reads = dependence == Dependence::InStatements;
        let mut state = self.clients.state.lock();
        let client = state.client(self.id);
        let since = client.depends_since.or(client.busy_since);
        client.depends_since = since.filter(|_| dependence == Dependence::Throughout);
    }

    /// Called once the client has been told that no transaction is open.
    pub fn become_idle(&mut self) {
        self.is_busy = false;
        self.is_between_reads = false;
        let mut state = self.clients.state.lock();
        let client = state.client(self.id);
        client.busy_since = None;
        client.depends_since = None;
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

    #[tokio::test]
    async fn a_reader_is_reported_only_in_its_statements_and_waits_only_after_a_report_that_lacked_it() {
        let clients = Arc::new(Clients::default());
        let report_in_pause = || {
            clients.pause_for(Duration::from_secs(3600));
            clients.report_dependents().is_some()
        };
        let mut reader = clients.register(CoordinatorId(1));
        reader.note_dependence(Dependence::InStatements);
        assert!(!report_in_pause());
        assert!(clients.busy_since().is_some());
        assert_eq!(reader.become_busy().now_or_never(), None);
        let mut held = Box::pin(reader.become_busy());
        assert_eq!((&mut held).now_or_never(), None);
        assert!(report_in_pause());
        assert_eq!(held.now_or_never(), Some(Ok(())));
        reader.note_dependence(Dependence::Throughout);
        assert!(report_in_pause());
        reader.note_dependence(Dependence::Never);
        assert!(!report_in_pause());
        assert_eq!(reader.become_busy().now_or_never(), Some(Ok(())));
        assert!(!report_in_pause());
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
