//! What the sessions of one coordinator share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use dispatch::Dispatcher;
use interconnect::Network;
use leader::{Coordinator, LeaderHandle, Locator};
use memory::Broker;
use model::call::Address;
use model::config::ClusterConfig;
use model::{CoordinatorId, Result, SqlError, SqlState};
use monitor::logbook::{Actor, Book, Event, Outcome};
use monitor::{Monitor, Signal};

use crate::login::{Demand, Entry, PasswordPolicy};
use crate::long_row_turns::LongRowTurns;
use crate::parsing::ParseQueue;
use crate::spreading::{Services, spread_tables};
use crate::temporary;

pub struct Warehouse {
    locator: Arc<Locator>,
    pub(crate) dispatcher: Arc<Dispatcher>,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) broker: Arc<Broker>,
    pub(crate) parse_queue: ParseQueue,
    pub(crate) long_row_turns: LongRowTurns,
    pub(crate) started: SystemTime,
    entry: Entry,
}

impl Warehouse {
    pub fn new(
        coordinator: Arc<Coordinator>,
        network: Arc<Network>,
        broker: Arc<Broker>,
        config: Arc<ClusterConfig>,
        address: Address,
        entry: Entry,
        logbook: &std::path::Path,
    ) -> Arc<Warehouse> {
        let parse_queue = ParseQueue::new(config.coordinator_memory.bytes());
        let long_row_turns = LongRowTurns::new(broker.clone(), config.coordinator_memory.bytes());
        let cap_bytes = config.coordinator_memory.bytes();
        let own = coordinator.clone();
        tokio::spawn(async move { own.local_log().await.clone().keep_old_catalogs_within(cap_bytes).await });
        let locator = Locator::start(coordinator, network.clone(), &config);
        let dispatcher = Arc::new(Dispatcher::new(network.clone(), broker.clone(), config, address));
        let monitor = Monitor::start(dispatcher.clone(), network.clone(), locator.clone(), broker.clone(), logbook);
        tokio::spawn(temporary::drop_orphans(locator.clone()));
        tokio::spawn(end_sessions_while_unfit(locator.clone(), monitor.clone()));
        let services = Services { locator: locator.clone(), dispatcher: dispatcher.clone(), broker: broker.clone() };
        crate::largest_tables::serve(&network, services.clone(), monitor.clone());
        tokio::spawn(spread_tables(services));
        Arc::new(Warehouse {
            locator,
            dispatcher,
            monitor,
            broker,
            parse_queue,
            long_row_turns,
            started: SystemTime::now(),
            entry,
        })
    }

    /// See [`Dispatcher::forget_results`].
    pub fn forget_results(&self) {
        self.dispatcher.forget_results();
    }

    /// The frontend needs this to forward its clients to the leader. Sessions do not use it.
    pub fn coordinator(&self) -> &Coordinator {
        self.locator.coordinator()
    }

    /// Waits out any election. Returns the leader if a new client is to be forwarded to it, rather than served here.
    pub async fn leader_to_forward_to(&self) -> Result<Option<CoordinatorId>> {
        self.locator.leader_to_forward_to().await
    }

    /// Whether a new client must wait for a leader, and would be served here whoever that is.
    pub fn holds_own_clients_back(&self) -> bool {
        self.locator.holds_own_clients_back()
    }

    /// Returns when this coordinator's network is too poor even to forward a client.
    pub async fn cut_off(&self) {
        self.locator.cut_off().await;
    }

    pub async fn leader(&self) -> Result<LeaderHandle> {
        self.locator.leader().await
    }

    /// What a client must show in order to log in as the role with this name.
    pub async fn knock(&self, name: &str, passwords: PasswordPolicy) -> Result<Demand> {
        let snapshot = self.leader().await?.snapshot().await?;
        Ok(self.entry.demand(name, passwords, snapshot.catalog()))
    }

    /// Audits a log-in that failed. A name that is no role's is left out: it may be a password, typed in the wrong place.
    pub async fn record_refusal(&self, user: &str, client: SocketAddr, error: &SqlError) {
        let snapshot = async { self.leader().await?.snapshot().await };
        let snapshot = if error.state == SqlState::CANNOT_CONNECT_NOW { None } else { snapshot.await.ok() };
        let role = snapshot.and_then(|it| it.catalog().roles().find(user).map(|role| (role.id, role.name.clone())));
        let actor = Actor { role, client: Some((client.ip().to_string(), client.port())), ..Actor::default() };
        self.monitor.logbook.record(Book::Access, actor.clone(), Event::login(Outcome::Failed(error.state)));
        self.monitor.logbook.keep(&[Book::Access], &actor).await;
    }

    /// Carries out a client's cancel request, which may have come to another coordinator than its session's.
    pub async fn cancel(&self, pid: i32, secret: i32) {
        self.monitor.signal(pid, Signal::CancelWithSecret(secret)).await;
    }
}

/// Their clients connect again, and are then forwarded to the leader.
async fn end_sessions_while_unfit(locator: Arc<Locator>, monitor: Arc<Monitor>) {
    loop {
        let reason =
            format!("terminating connection because its coordinator cannot serve it: {}", locator.found_unfit().await);
        monitor.sessions.all().iter().for_each(|session| session.terminate(&reason));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
