//! One link from this coordinator to one leader, which may be this coordinator.
//!
//! Invariant: a link that has ended never works again, and no call outlasts its link.

use std::sync::Arc;

use interconnect::{CallError, Network};
use model::call::Address;
use model::{CoordinatorId, Retry, Term, TxnId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::lease_table::{LeaseId, LinkId};
use crate::requests::{self, OpenLink, Opened, Request};
use crate::row_counts::RowCounts;
use crate::server::{News, Server};

#[derive(Clone)]
pub(crate) enum Transport {
    Local(Arc<Server>),
    Remote(Arc<Network>, Address),
}

impl Transport {
    pub async fn open(&self, request: OpenLink) -> Result<Opened, CallError> {
        match self {
            Transport::Local(server) => request.answer(server).map_err(CallError::Refused),
            Transport::Remote(network, address) => network.call(address, &request).await,
        }
    }
}

pub(crate) struct Link {
    pub id: LinkId,
    pub leader: CoordinatorId,
    pub term: Term,
    pub transport: Transport,
    pub ended: CancellationToken,
    pub news: watch::Sender<Arc<News>>,
    pub row_counts: Mutex<RowCounts>,
    /// The transactions that it took over from the link before.
    pub inherited: Vec<(LeaseId, TxnId)>,
}

impl Link {
    pub fn new(leader: CoordinatorId, transport: Transport, opened: Opened) -> Link {
        let Opened { link, term, news, inherited, .. } = opened;
        let news = watch::Sender::new(news);
        Link {
            id: link,
            leader,
            term,
            transport,
            ended: CancellationToken::new(),
            news,
            row_counts: Mutex::default(),
            inherited,
        }
    }

    pub async fn call<R: Request>(&self, request: R) -> Result<R::Reply, CallError> {
        const ENDED: &str = "contact with the leading coordinator was lost";
        if self.ended.is_cancelled() {
            return Err(CallError::NotSent(ENDED.to_owned()));
        }
        let reply = async {
            match &self.transport {
                Transport::Local(server) => requests::answer(server, request).await.map_err(CallError::Refused),
                Transport::Remote(network, address) => network.call(address, &request).await,
            }
        };
        let reply = self.ended.run_until_cancelled(reply).await;
        reply.unwrap_or_else(|| Err(CallError::Lost(ENDED.to_owned())))
    }

    /// Returns when the statements that this link's leader admitted must stop.
    pub async fn halted(&self) {
        let mut news = self.news.subscribe();
        self.ended.run_until_cancelled(async { news.wait_for(|news| news.is_halted).await.is_ok() }).await;
    }
}

/// Whether the same request may well succeed later, or with another leader.
pub(crate) fn is_transient(error: &CallError) -> bool {
    match error {
        CallError::NotSent(_) | CallError::Lost(_) => true,
        CallError::Refused(error) => error.retry == Retry::AfterInterruption,
    }
}
