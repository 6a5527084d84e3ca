//! A process's listening socket and its connections to peers.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use model::ClusterId;
use model::call::{Address, Lane};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::calls::{Handlers, Pending, Running};
use crate::link::{FrameReader, Header, Link, MAX_FRAME_BYTES, WIRE_VERSION, frame};
use crate::mailbox::{Mailboxes, Path};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// A connection that this process dialled.
#[derive(Clone)]
pub(crate) struct Connection {
    pub link: Arc<Link>,
    pub pending: Arc<Pending>,
}

/// Shared, so that callers who arrive during a dial wait for it instead of making their own.
type Dial = Shared<BoxFuture<'static, Result<Connection, String>>>;

pub struct Network {
    cluster: ClusterId,
    /// For dials from threads that belong to no runtime, as the executor's do.
    runtime: OnceLock<Handle>,
    dials: Mutex<HashMap<Lane, HashMap<Address, Dial>>>,
    pub(crate) handlers: Handlers,
    pub(crate) mailboxes: Arc<Mailboxes>,
}

impl Network {
    pub fn new(cluster: ClusterId) -> Arc<Network> {
        let runtime = Handle::try_current().map_or_else(|_| OnceLock::new(), OnceLock::from);
        let (dials, handlers, mailboxes) = Default::default();
        Arc::new(Network { cluster, runtime, dials, handlers, mailboxes })
    }

    /// Binds, and then serves in the background on the caller's runtime.
    pub async fn listen(self: &Arc<Self>, address: &str) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(address).await?;
        // Every segment of a large cluster may dial at once.
        socket2::SockRef::from(&listener).listen(4096)?;
        let bound = listener.local_addr()?;
        self.runtime.get_or_init(Handle::current);
        crate::watchdog::start(self);
        let network = self.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => drop(tokio::spawn(network.clone().serve(stream))),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
        Ok(bound)
    }

    async fn hear_greeting(&self, reader: &mut FrameReader) -> io::Result<()> {
        match tokio::time::timeout(HANDSHAKE_TIMEOUT, reader.next(64)).await??.0 {
            Header::Hello { version: WIRE_VERSION, cluster } if cluster == Some(self.cluster) => Ok(()),
            Header::Hello { version: WIRE_VERSION, .. } => Err(io::Error::other("it belongs to another cluster")),
            _ => Err(io::Error::other("it speaks another version of the protocol")),
        }
    }

    /// Reads a connection that a peer dialled: its calls, and its rows.
    async fn serve(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        let (link, mut reader) = CloseOnDrop::open(stream)?;
        // A peer is trusted with calls and with large frames, so a stranger must not pass for one by echoing us.
        let greeting = self.hear_greeting(&mut reader).await;
        link.greet(greeting.is_ok().then_some(self.cluster));
        greeting?;
        let running = Running::default();
        loop {
            match reader.next(MAX_FRAME_BYTES).await? {
                (Header::Call { id, name }, payload) => self.handlers.start(&running, &link.0, id, &name, payload),
                (Header::Cancel { id }, _) => running.cancel(id),
                (Header::Notice(stream, notice), payload) => {
                    self.mailboxes.deliver(stream, notice, payload.into(), Path::Remote(link.0.clone()));
                }
                (header, _) => return Err(io::Error::other(format!("unexpected {header:?}"))),
            }
        }
    }

    pub(crate) async fn connect(self: &Arc<Self>, to: &str, lane: Lane) -> Result<Connection, String> {
        let is_usable = |dial: &&Dial| dial.peek().is_none_or(|done| done.as_ref().is_ok_and(|c| !c.link.is_closed()));
        let dial = {
            let mut dials = self.dials.lock();
            let dials = dials.entry(lane).or_default();
            dials.get(to).filter(is_usable).cloned().unwrap_or_else(|| {
                let runtime = Handle::try_current().ok().or_else(|| self.runtime.get().cloned());
                let runtime = runtime.expect("a network that dials from outside a runtime has listened");
                let task = runtime.spawn(self.clone().dial(to.to_owned()));
                let dial = task.map(|joined| joined.map_err(|e| e.to_string())?.map_err(|e| e.to_string()));
                let dial = dial.boxed().shared();
                // Its callers may all give up, and the next must find an outcome, not an old failure still pending.
                runtime.spawn(dial.clone());
                dials.insert(to.to_owned(), dial.clone());
                dial
            })
        };
        dial.await
    }

    async fn dial(self: Arc<Self>, to: Address) -> io::Result<Connection> {
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(&to)).await??;
        let (link, mut reader) = CloseOnDrop::open(stream)?;
        link.greet(Some(self.cluster));
        self.hear_greeting(&mut reader).await?;
        let connection = Connection { link: link.0.clone(), pending: Arc::default() };
        let pending = connection.pending.clone();
        tokio::spawn(async move {
            loop {
                match reader.next(MAX_FRAME_BYTES).await {
                    Ok((Header::Reply { id }, payload)) => pending.resolve(id, payload),
                    Ok((Header::Answer(stream, answer), _)) => self.mailboxes.answer(stream, answer),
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

/// A link lives as long as its reader.
struct CloseOnDrop(Arc<Link>);

impl CloseOnDrop {
    fn open(stream: TcpStream) -> io::Result<(Self, FrameReader)> {
        Link::new(stream).map(|(link, reader)| (Self(link), reader))
    }

    fn greet(&self, cluster: Option<ClusterId>) {
        self.0.send(frame(&Header::Hello { version: WIRE_VERSION, cluster }, &[]));
    }
}

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}
