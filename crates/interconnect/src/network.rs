//! A process's listening socket and its connections to peers.
//!
//! Invariant: no frame is read from a connection, or written to it, until both ends have proved that they are members.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use model::call::{Address, TrafficClass};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use trust::{Credentials, PreAuthQueue};

use crate::calls::{Handlers, Pending, Running};
use crate::cipher::Cipher;
use crate::failed_dials::FailedDials;
use crate::link::{Arrivals, FrameReader, Header, Link};
use crate::mailbox::{Mailboxes, Path};
use crate::watchdog::AtWork;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A dial that fails on a query's traffic classes fails the query, so a peer whose kernel has answered gets longer there. It may be starved.
pub(crate) const HANDSHAKE_TIMEOUT_FOR_QUERIES: Duration = Duration::from_secs(20);
const MAX_REDIALS: u32 = 2;
/// Every segment of a large cluster may dial at once.
const MAX_ARRIVING: usize = 4096;
const MAX_STALLED_PEERS: usize = 32;
/// A process that has lost a role gives back that role's connections after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Connections that are [opened in bursts](is_opened_in_bursts) go sooner.
const BURST_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Those for plans and rows stay for this long instead if they are [kept warm](Network::keep_query_connections_warm) ...
const WARM_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// ... but only so many of each class, the most recently used.
const MAX_WARM_CONNECTIONS: usize = 256;

/// A connection that this process dialled.
#[derive(Clone)]
pub(crate) struct Connection {
    pub link: Arc<Link>,
    pub pending: Arc<Pending>,
}

impl Connection {
    /// Whether anybody has it besides its dial and its reader. Whoever awaits a reply does, and whoever is about to call.
    fn is_lent(&self) -> bool {
        Arc::strong_count(&self.pending) > 2
    }
}

/// One query opens a connection to every segment, and from each to most others. One fetch of a manifest opens many to one peer.
/// The other traffic classes carry heartbeats, commits and timed probes, which a dial would delay.
fn is_opened_in_bursts(traffic_class: TrafficClass) -> bool {
    match traffic_class {
        TrafficClass::Manifest(_) | TrafficClass::Queries | TrafficClass::Rows => true,
        TrafficClass::Control | TrafficClass::Log | TrafficClass::Files => false,
    }
}

/// Shared, so that callers who arrive during a dial wait for it instead of making their own.
type Dial = Shared<BoxFuture<'static, Result<Connection, Arc<io::Error>>>>;

struct Dialled {
    dial: Dial,
    last_used: Instant,
    last_checked: Instant,
    /// A call that was made after `last_used`. Once it is answered, the peer has read all that was sent.
    last_call: Option<(Instant, JoinHandle<bool>)>,
}

impl Dialled {
    fn link(&self) -> Option<Arc<Link>> {
        Some(self.dial.peek()?.as_ref().ok()?.link.clone())
    }
}

pub struct Network {
    credentials: Credentials,
    pre_auth: PreAuthQueue,
    arrivals: Arrivals,
    /// For dials from threads that belong to no runtime, as the executor's do.
    runtime: OnceLock<Handle>,
    dials: Mutex<HashMap<TrafficClass, HashMap<Address, Dialled>>>,
    /// The peers whose last handshake failed authentication, remembered so that each failure is logged only once.
    estranged: Mutex<HashSet<Address>>,
    pub(crate) failed_dials: FailedDials,
    /// Some of the peers to which a connection has stalled, since the list was last taken.
    stalled_peers: Mutex<HashSet<Address>>,
    keeps_warm: AtomicBool,
    pub(crate) handlers: Handlers,
    pub(crate) mailboxes: Arc<Mailboxes>,
}

impl Network {
    pub fn new(credentials: Credentials) -> Arc<Network> {
        let runtime = Handle::try_current().map_or_else(|_| OnceLock::new(), OnceLock::from);
        let pre_auth = PreAuthQueue::new(MAX_ARRIVING, HANDSHAKE_TIMEOUT);
        let (arrivals, dials, estranged, failed_dials, handlers, mailboxes) = Default::default();
        Arc::new(Network {
            credentials,
            pre_auth,
            arrivals,
            runtime,
            dials,
            estranged,
            failed_dials,
            stalled_peers: Mutex::default(),
            keeps_warm: AtomicBool::new(false),
            handlers,
            mailboxes,
        })
    }

    /// Binds, and then serves in the background on the caller's runtime. Peers must spell `address` as it is given
    /// here or, if its port is 0, as it is returned.
    pub async fn listen(self: &Arc<Self>, address: &str) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(address).await?;
        socket2::SockRef::from(&listener).listen(MAX_ARRIVING as i32)?;
        let bound = listener.local_addr()?;
        let address: Arc<str> = if address.ends_with(":0") { bound.to_string().into() } else { address.into() };
        self.runtime.get_or_init(Handle::current);
        crate::watchdog::start(self);
        crate::stalls::start(self);
        let network = self.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => drop(tokio::spawn(network.clone().serve(stream, address.clone()))),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
        Ok(bound)
    }

    /// Membership comes before TLS, so a stranger cannot make this process sign anything or parse a certificate.
    async fn admit(&self, mut stream: TcpStream, address: &str) -> io::Result<(CloseOnDrop, FrameReader)> {
        stream.set_nodelay(true)?;
        self.pre_auth.hold(self.credentials.challenge(&mut stream, address)).await?;
        let Some(tls) = self.credentials.tls() else { return self.open_link(stream, None) };
        let (stream, session) = timeout(HANDSHAKE_TIMEOUT, Box::pin(tls.accept(stream))).await??;
        self.open_link(stream, Some(Cipher::new(session)))
    }

    /// A peer hangs up on a newcomer that is slow to prove itself, as this process is when it is starved. That fails no query.
    async fn introduce_with_redials(
        &self,
        to: &str,
        traffic_class: TrafficClass,
    ) -> io::Result<(CloseOnDrop, FrameReader)> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, PermissionDenied, UnexpectedEof};
        let is_hang_up =
            |error: &io::Error| matches!(error.kind(), PermissionDenied | UnexpectedEof | ConnectionReset | BrokenPipe);
        let mut redials =
            if matches!(traffic_class, TrafficClass::Queries | TrafficClass::Rows) { MAX_REDIALS } else { 0 };
        loop {
            let began = Instant::now();
            match self.introduce_to(to, traffic_class).await {
                Err(error) if redials > 0 && is_hang_up(&error) && began.elapsed() >= HANDSHAKE_TIMEOUT => redials -= 1,
                outcome => return outcome,
            }
        }
    }

    async fn introduce_to(&self, to: &str, traffic_class: TrafficClass) -> io::Result<(CloseOnDrop, FrameReader)> {
        let mut stream = timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(to)).await??;
        stream.set_nodelay(true)?;
        let limit = if matches!(traffic_class, TrafficClass::Queries | TrafficClass::Rows) {
            HANDSHAKE_TIMEOUT_FOR_QUERIES
        } else {
            HANDSHAKE_TIMEOUT
        };
        match timeout(limit, self.credentials.answer(&mut stream, to)).await? {
            Ok(()) => drop(self.estranged.lock().remove(to)),
            Err(error) => {
                if error.kind() == io::ErrorKind::PermissionDenied && self.estranged.lock().insert(to.to_owned()) {
                    tracing::warn!("cannot join {to}: {error}");
                }
                return Err(error);
            }
        }
        let Some(tls) = self.credentials.tls() else { return self.open_link(stream, None) };
        // Certificates are the first large packets of a connection.
        let session = timeout(limit, Box::pin(tls.connect(stream))).await;
        let (stream, session) = session.inspect_err(|_| self.note_stalled_peer(to))??;
        self.open_link(stream, Some(Cipher::new(session)))
    }

    /// Goes through the first part of a dial, and hangs up.
    pub(crate) async fn prove_membership(&self, to: &str) -> io::Result<()> {
        let mut stream = TcpStream::connect(to).await?;
        stream.set_nodelay(true)?;
        self.credentials.answer(&mut stream, to).await
    }

    fn open_link(&self, stream: TcpStream, cipher: Option<Cipher>) -> io::Result<(CloseOnDrop, FrameReader)> {
        Link::new(stream, cipher, self.arrivals.clone()).map(|(link, reader)| (CloseOnDrop(link), reader))
    }

    /// Reads a connection that a peer dialled: its calls, and its rows.
    async fn serve(self: Arc<Self>, stream: TcpStream, address: Arc<str>) -> io::Result<()> {
        let (link, mut reader) = self.admit(stream, &address).await?;
        let running = Running::default();
        loop {
            match reader.next().await? {
                (Header::Call { id, name }, payload) => self.handlers.start(&running, &link.0, id, &name, payload),
                (Header::Cancel { id }, _) => running.cancel(id),
                (Header::Notice(stream, notice), payload) => {
                    self.mailboxes.deliver(stream, notice, payload.into(), Path::Remote(link.0.clone()));
                }
                (header, _) => return Err(io::Error::other(format!("unexpected {header:?}"))),
            }
        }
    }

    pub(crate) async fn connect(
        self: &Arc<Self>,
        to: &str,
        traffic_class: TrafficClass,
    ) -> Result<Connection, Arc<io::Error>> {
        let is_usable = |dial: &Dial| dial.peek().is_none_or(|done| done.as_ref().is_ok_and(|c| !c.link.is_closed()));
        let dial = {
            let mut dials = self.dials.lock();
            let dials = dials.entry(traffic_class).or_default();
            if let Some(dialled) = dials.get_mut(to).filter(|dialled| is_usable(&dialled.dial)) {
                dialled.last_used = Instant::now();
                dialled.dial.clone()
            } else {
                let runtime = Handle::try_current().ok().or_else(|| self.runtime.get().cloned());
                let runtime = runtime.expect("a network that dials from outside a runtime has listened");
                let task = runtime.spawn(self.clone().dial(to.to_owned(), traffic_class));
                let dial = task.map(|joined| joined.map_err(io::Error::other).flatten().map_err(Arc::new));
                let dial = dial.boxed().shared();
                // Its callers may all give up, and the next must find an outcome, not an old failure still pending.
                runtime.spawn(dial.clone());
                let now = Instant::now();
                dials.insert(
                    to.to_owned(),
                    Dialled { dial: dial.clone(), last_used: now, last_checked: now, last_call: None },
                );
                dial
            }
        };
        dial.await
    }

    /// Whether data has been arriving within the last `period` in reply to calls on this traffic class. On a full network, this
    /// tells a reply that is on its way from one that will never come.
    pub fn is_receiving(&self, from: &str, traffic_class: TrafficClass, period: Duration) -> bool {
        self.link_to(from, traffic_class)
            .and_then(|link| link.last_data_arrival())
            .is_some_and(|at| at.elapsed() < period)
    }

    /// How much of the calls on this traffic class has reached the peer's machine. A new connection counts from zero.
    pub fn bytes_delivered(&self, to: &str, traffic_class: TrafficClass) -> u64 {
        self.link_to(to, traffic_class).map_or(0, |link| link.bytes_delivered())
    }

    /// Whether the latest dial on this traffic class found the port closed. That shows a process to be gone, and not merely slow.
    pub fn was_refused(&self, by: &str, traffic_class: TrafficClass) -> bool {
        let dials = self.dials.lock();
        let outcome = dials.get(&traffic_class).and_then(|dials| dials.get(by)?.dial.peek());
        matches!(outcome, Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Returns the peers to which a connection or its TLS handshake has stalled, since this was last called.
    pub fn take_stalled_peers(&self) -> HashSet<Address> {
        std::mem::take(&mut self.stalled_peers.lock())
    }

    pub(crate) fn note_stalled_peer(&self, address: &str) {
        let mut stalled = self.stalled_peers.lock();
        if stalled.len() < MAX_STALLED_PEERS {
            stalled.insert(address.to_owned());
        }
    }

    pub(crate) fn link_to(&self, to: &str, traffic_class: TrafficClass) -> Option<Arc<Link>> {
        self.dials.lock().get(&traffic_class)?.get(to)?.link()
    }

    /// Whether any rows that this process has sent have yet to arrive.
    pub(crate) fn is_sending_rows(&self) -> bool {
        let links: Vec<_> = self
            .dials
            .lock()
            .get(&TrafficClass::Rows)
            .into_iter()
            .flat_map(HashMap::values)
            .filter_map(Dialled::link)
            .collect();
        links.iter().any(|link| link.is_sending())
    }

    /// From now on, idle connections for plans and rows stay open for minutes. A dial takes over four round trips, and in a
    /// cluster with relays a query would make four of them one after another.
    pub fn keep_query_connections_warm(&self) {
        self.keeps_warm.store(true, Relaxed);
    }

    /// Only the dialler closes a connection, under the lock that hands it out, so no call or row is ever lost to this.
    pub(crate) fn close_idle_connections(&self, now: Instant) {
        let links_in_use = self.mailboxes.links_in_use();
        let carrying_rows: HashSet<_> = links_in_use.iter().map(Arc::as_ptr).collect();
        for (traffic_class, dials) in self.dials.lock().iter_mut() {
            let is_for_queries = matches!(traffic_class, TrafficClass::Queries | TrafficClass::Rows);
            let warm =
                if is_for_queries && self.keeps_warm.load(Relaxed) { most_recent(dials) } else { HashSet::new() };
            dials.retain(|to, Dialled { dial, last_used, last_call, .. }| {
                let Some(Ok(connection)) = dial.peek() else { return dial.peek().is_none() };
                let link = &connection.link;
                // A starved caller may not have run since its dial ended.
                let is_awaited = dial.strong_count() > Some(1);
                if is_awaited
                    || connection.is_lent()
                    || link.has_backlog()
                    || carrying_rows.contains(&Arc::as_ptr(link))
                {
                    *last_used = now;
                }
                let idle_for = now.saturating_duration_since(*last_used);
                if idle_for < WARM_IDLE_TIMEOUT && warm.contains(to) {
                    return !link.is_closed();
                }
                let answer = last_call.take().filter(|(began, _)| began > last_used);
                if idle_for >= IDLE_TIMEOUT || matches!(answer.and_then(|(_, it)| it.now_or_never()), Some(Ok(true))) {
                    link.close();
                } else if is_opened_in_bursts(*traffic_class) && idle_for >= BURST_IDLE_TIMEOUT {
                    // A peer that is starved or paused may not have read the last rows or a cancel, and closing could lose them.
                    let (connection, to) = (connection.clone(), to.clone());
                    let call = async move { connection.call(&to, &AtWork(Vec::new())).await.is_ok() };
                    *last_call = Some((now, tokio::spawn(call)));
                }
                !link.is_closed()
            });
        }
    }

    /// Begins a check of each connection that has something waiting to be sent, or that has been used since its last
    /// check if that was more than `routine` ago. The control traffic class is spared the second kind, so that an idle cluster stays quiet.
    pub(crate) fn connections_to_check(&self, routine: Duration) -> Vec<(Address, Connection)> {
        let now = Instant::now();
        let mut due = Vec::new();
        let mut dials = self.dials.lock();
        let all = dials
            .iter_mut()
            .flat_map(|(traffic_class, dials)| dials.iter_mut().map(move |dialled| (*traffic_class, dialled)));
        for (traffic_class, (address, Dialled { dial, last_used, last_checked, .. })) in all {
            let Some(Ok(connection)) = dial.peek() else { continue };
            let is_routine =
                traffic_class != TrafficClass::Control && *last_used > *last_checked && now >= *last_checked + routine;
            if (is_routine || connection.link.is_sending()) && connection.link.begin_check() {
                *last_checked = now;
                due.push((address.clone(), connection.clone()));
            }
        }
        due
    }

    pub(crate) async fn dial(self: Arc<Self>, to: Address, traffic_class: TrafficClass) -> io::Result<Connection> {
        let (link, mut reader) = self
            .introduce_with_redials(&to, traffic_class)
            .await
            .inspect_err(|error| self.failed_dials.note_failed_dial(&to, error))?;
        self.failed_dials.note_success(&to, 0);
        let connection = Connection { link: link.0.clone(), pending: Arc::default() };
        let pending = connection.pending.clone();
        tokio::spawn(async move {
            loop {
                match reader.next().await {
                    Ok((Header::Reply { id }, payload)) => pending.resolve(id, payload),
                    Ok((Header::Answer(stream, answer), _)) => self.mailboxes.answer(stream, answer),
                    // Only the dialler closes a sound connection.
                    Err(_) if !link.0.was_closed_on_purpose() => {
                        break self.failed_dials.note_break(&to, link.0.bytes_moved());
                    }
                    _ => break,
                }
            }
            link.0.close();
            pending.abandon();
            self.mailboxes.link_lost(&link.0);
        });
        Ok(connection)
    }
}

fn most_recent(dials: &HashMap<Address, Dialled>) -> HashSet<Address> {
    let mut by_use: Vec<_> = dials.iter().collect();
    by_use.sort_unstable_by_key(|(_, dialled)| dialled.last_used);
    by_use.into_iter().rev().take(MAX_WARM_CONNECTIONS).map(|(to, _)| to.clone()).collect()
}

/// A link lives as long as its reader.
pub(crate) struct CloseOnDrop(pub Arc<Link>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[cfg(test)]
mod tests {
    use model::ClusterId;

    use super::*;

    const QUESTION: AtWork = AtWork(Vec::new());

    /// A network that has not listened has no watchdog, so the test runs its rounds and keeps its clock.
    struct Dialler {
        network: Arc<Network>,
        peer: Address,
        now: Instant,
    }

    impl Dialler {
        async fn new() -> Dialler {
            let [network, peer] = [(); 2].map(|()| Network::new(Credentials::new(ClusterId(1), b"key", None)));
            let peer = peer.listen("127.0.0.1:0").await.unwrap().to_string();
            Dialler { network, peer, now: Instant::now() }
        }

        async fn call(&self, traffic_class: TrafficClass) {
            self.network.call_on(traffic_class, &self.peer, &QUESTION).await.unwrap();
        }

        fn is_open(&self, traffic_class: TrafficClass) -> bool {
            self.network.link_to(&self.peer, traffic_class).is_some_and(|link| !link.is_closed())
        }

        /// Returns once the peer has answered the round's calls.
        async fn round(&mut self) {
            self.now = self.now.max(Instant::now()) + BURST_IDLE_TIMEOUT;
            self.network.close_idle_connections(self.now);
            let is_asking = |dialled: &Dialled| dialled.last_call.as_ref().is_some_and(|(_, call)| !call.is_finished());
            while self.network.dials.lock().values().flat_map(HashMap::values).any(is_asking) {
                tokio::task::yield_now().await;
            }
        }
    }

    #[tokio::test]
    async fn connections_for_manifests_plans_and_rows_close_after_two_idle_rounds() {
        for traffic_class in
            [TrafficClass::Manifest(0), TrafficClass::Manifest(15), TrafficClass::Queries, TrafficClass::Rows]
        {
            let mut dialler = Dialler::new().await;
            dialler.call(traffic_class).await;
            dialler.round().await;
            assert!(
                dialler.is_open(traffic_class),
                "{traffic_class:?} closed before the peer was known to have read everything"
            );
            dialler.round().await;
            assert!(!dialler.is_open(traffic_class), "{traffic_class:?} is still open");
            dialler.call(traffic_class).await;
        }
    }

    #[tokio::test]
    async fn connections_that_are_kept_warm_close_only_after_minutes() {
        for traffic_class in [TrafficClass::Queries, TrafficClass::Rows] {
            let mut dialler = Dialler::new().await;
            dialler.network.keep_query_connections_warm();
            let began = Instant::now();
            dialler.call(traffic_class).await;
            let ended = Instant::now();
            while dialler.is_open(traffic_class) {
                assert!(dialler.now < ended + WARM_IDLE_TIMEOUT + IDLE_TIMEOUT, "{traffic_class:?} is still open");
                dialler.round().await;
            }
            assert!(dialler.now >= began + WARM_IDLE_TIMEOUT, "{traffic_class:?} closed early");
        }
    }

    #[tokio::test]
    async fn connections_for_heartbeats_commits_and_files_close_only_after_the_long_timeout() {
        for traffic_class in [TrafficClass::Control, TrafficClass::Log, TrafficClass::Files] {
            let mut dialler = Dialler::new().await;
            let began = Instant::now();
            dialler.call(traffic_class).await;
            let ended = Instant::now();
            while dialler.is_open(traffic_class) {
                assert!(dialler.now < ended + IDLE_TIMEOUT, "{traffic_class:?} is still open");
                dialler.round().await;
            }
            assert!(dialler.now >= began + IDLE_TIMEOUT, "{traffic_class:?} closed early");
        }
    }

    #[tokio::test]
    async fn a_connection_stays_open_for_a_caller_that_is_starved_before_it_calls() {
        for traffic_class in [TrafficClass::Control, TrafficClass::Queries] {
            let mut dialler = Dialler::new().await;
            let connection = dialler.network.connect(&dialler.peer, traffic_class).await.unwrap();
            for _ in 0..2 * IDLE_TIMEOUT.as_secs() / BURST_IDLE_TIMEOUT.as_secs() {
                dialler.round().await;
            }
            assert!(connection.call(&dialler.peer, &QUESTION).await.is_ok(), "{traffic_class:?} was closed");
        }
    }

    #[tokio::test]
    async fn a_connection_that_is_taken_in_its_last_round_stays_open() {
        let mut dialler = Dialler::new().await;
        dialler.call(TrafficClass::Queries).await;
        dialler.round().await;
        let connection = dialler.network.connect(&dialler.peer, TrafficClass::Queries).await.unwrap();
        dialler.round().await;
        assert!(connection.call(&dialler.peer, &QUESTION).await.is_ok());
    }
}
