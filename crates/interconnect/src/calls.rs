//! Requests and their replies.

use std::collections::HashMap;
use std::fmt;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use model::call::{Call, TrafficClass};
use model::codec::{self, Format};
use model::{Result, SqlError, SqlState};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

use crate::link::{Header, Link, frame};
use crate::network::{Connection, Network};

const MAX_PAYLOAD_BYTES: usize = 64 << 20;

/// "It failed" and "it may have happened" are different things to a caller.
#[derive(Clone, Debug)]
pub enum CallError {
    /// No connection could be made. The peer never saw the call.
    NotSent(String),
    /// The connection broke. The peer may or may not have acted.
    Lost(String),
    /// The peer's handler returned this.
    Refused(SqlError),
}

impl fmt::Display for CallError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            CallError::NotSent(reason) | CallError::Lost(reason) => f.write_str(reason),
            CallError::Refused(error) => error.fmt(f),
        }
    }
}

impl std::error::Error for CallError {}

/// The peer's own error, or 40001.
impl From<CallError> for SqlError {
    fn from(error: CallError) -> SqlError {
        match error {
            CallError::NotSent(reason) | CallError::Lost(reason) => SqlError::interrupted(reason),
            CallError::Refused(error) => error,
        }
    }
}

impl Network {
    /// Answers this kind of call from now on, on the caller's runtime if it has one.
    /// Each call runs as a task of its own, so calls may overtake each other.
    pub fn handle<C: Call, F>(&self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let answer = move |payload: Bytes| {
            let handler = handler.clone();
            async move { encode(&Ok::<_, SqlError>(handler(decode(payload)?).await?)) }.boxed()
        };
        let answer = Box::new(answer);
        let runtime = Handle::try_current().ok();
        self.handlers.0.write().insert(C::NAME, Handler { answer, runtime, cancellable: C::CANCELLABLE });
    }

    /// Sends a call to `to` and waits for the reply. Only connecting has a time limit, so a caller that needs one drops
    /// the future. The call and the reply may each be 64 MiB at most.
    pub async fn call<C: Call>(self: &Arc<Self>, to: &str, call: &C) -> Result<C::Reply, CallError> {
        self.call_on(C::TRAFFIC_CLASS, to, call).await
    }

    /// The same on another traffic class, for a call that is more urgent than most of its kind.
    pub async fn call_on<C: Call>(
        self: &Arc<Self>,
        traffic_class: TrafficClass,
        to: &str,
        call: &C,
    ) -> Result<C::Reply, CallError> {
        if !C::IS_NEGOTIATED {
            model::version::require(C::SINCE, C::NAME).map_err(CallError::Refused)?;
        }
        let connection = self.connect(to, traffic_class).await;
        let connection = connection.map_err(|reason| CallError::NotSent(format!("cannot reach {to}: {reason}")))?;
        connection.call(to, call).await
    }
}

impl Connection {
    pub(crate) async fn call<C: Call>(&self, to: &str, call: &C) -> Result<C::Reply, CallError> {
        let lost = || CallError::Lost(format!("the connection to {to} was lost"));
        let (id, reply) = self.pending.expect_reply().ok_or_else(lost)?;
        let waiting = Waiting { connection: self, id, cancellable: C::CANCELLABLE };
        let header = Header::Call { id, name: C::NAME.to_owned() };
        waiting.connection.link.send(frame(&header, encode(call).map_err(CallError::Refused)?.into()));
        let reply = reply.await.map_err(|_| lost())?;
        decode::<Result<C::Reply>>(reply).flatten().map_err(CallError::Refused)
    }
}

fn encode(value: &impl Format) -> Result<Vec<u8>> {
    let bytes = codec::to_bytes(value).map_err(|error| {
        error.refusal().unwrap_or_else(|| SqlError::internal(format!("cannot encode a call: {error}")))
    })?;
    if bytes.len() > MAX_PAYLOAD_BYTES {
        let message = format!("a message of {} MiB is too large to send to a segment", bytes.len() >> 20);
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Send bulk data with COPY."));
    }
    Ok(bytes)
}

fn decode<T: Format>(bytes: Bytes) -> Result<T> {
    codec::from_bytes(&bytes).map_err(|error| error.into_sql_error("cannot decode a call"))
}

/// Whether the payload is a call of this kind, or its reply. It is tried as both, for the target in `fuzz/`.
pub fn is_call_or_reply<C: Call>(payload: &[u8]) -> bool {
    let payload = Bytes::copy_from_slice(payload);
    decode::<C>(payload.clone()).is_ok() | decode::<Result<C::Reply>>(payload).is_ok()
}

pub fn payload_of<C: Call>(call: &C) -> Result<Vec<u8>> {
    encode(call)
}

/// The calls on one connection that await a reply.
#[derive(Default)]
pub(crate) struct Pending(Mutex<PendingState>);

#[derive(Default)]
struct PendingState {
    last_id: u64,
    replies: HashMap<u64, oneshot::Sender<Bytes>>,
    abandoned: bool,
}

impl Pending {
    fn expect_reply(&self) -> Option<(u64, oneshot::Receiver<Bytes>)> {
        let state = &mut *self.0.lock();
        (!state.abandoned).then(|| {
            let (sender, receiver) = oneshot::channel();
            state.last_id += 1;
            state.replies.insert(state.last_id, sender);
            (state.last_id, receiver)
        })
    }

    pub(crate) fn resolve(&self, id: u64, payload: Bytes) {
        if let Some(caller) = self.0.lock().replies.remove(&id) {
            let _ = caller.send(payload);
        }
    }

    pub(crate) fn abandon(&self) {
        let mut state = self.0.lock();
        state.abandoned = true;
        state.replies.clear();
    }
}

/// Tells the peer if the caller gives up.
struct Waiting<'a> {
    connection: &'a Connection,
    id: u64,
    cancellable: bool,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let unanswered = self.connection.pending.0.lock().replies.remove(&self.id).is_some();
        if unanswered && self.cancellable {
            self.connection.link.send(frame(&Header::Cancel { id: self.id }, Bytes::new()));
        }
    }
}

type Answerer = dyn Fn(Bytes) -> BoxFuture<'static, Result<Vec<u8>>> + Send + Sync;

struct Handler {
    answer: Box<Answerer>,
    runtime: Option<Handle>,
    cancellable: bool,
}

#[derive(Default)]
pub(crate) struct Handlers(RwLock<HashMap<&'static str, Handler>>);

impl Handlers {
    pub(crate) fn start(&self, running: &Running, link: &Arc<Link>, id: u64, name: &str, payload: Bytes) {
        let handlers = self.0.read();
        let Some(handler) = handlers.get(name) else {
            return reply(link, id, Err(SqlError::interrupted(format!("the peer does not yet answer {name} calls"))));
        };
        let answer = (handler.answer)(payload);
        let link = link.clone();
        let tasks = running.0.clone();
        // Held across the spawn, so that a quick task cannot remove itself before it has been added.
        let mut cancellable = running.0.lock();
        let task = handler.runtime.clone().unwrap_or_else(Handle::current).spawn(async move {
            let answer = AssertUnwindSafe(answer).catch_unwind().await;
            reply(&link, id, answer.unwrap_or_else(|_| Err(SqlError::internal("a call's handler panicked"))));
            tasks.lock().remove(&id);
        });
        if handler.cancellable {
            cancellable.insert(id, task.abort_handle());
        }
    }
}

fn reply(link: &Link, id: u64, answer: Result<Vec<u8>>) {
    // An error encodes alike whatever the reply's type would have been.
    let payload = answer.or_else(|error| encode(&Err::<(), _>(error))).unwrap_or_default();
    link.send(frame(&Header::Reply { id }, payload.into()));
}

/// The cancellable calls that one connection has started. They end with it.
#[derive(Default)]
pub(crate) struct Running(Arc<Mutex<HashMap<u64, AbortHandle>>>);

impl Running {
    pub(crate) fn cancel(&self, id: u64) {
        if let Some(task) = self.0.lock().remove(&id) {
            task.abort();
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.lock().values().for_each(AbortHandle::abort);
    }
}
