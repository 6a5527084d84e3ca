//! One worker's rows, as an async stream of batches.
//!
//! A pipeline is a chain of these, pulled from its end. Only a motion, a client or the disk ever makes one wait.
//! A batch without rows means "still working": it gives [`crate::worker::meter`] its chance to yield the thread.

use std::sync::Arc;
use std::task::Poll;

use columnar::ScanCursor;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use model::{Batch, Result};
use packing::NarrowBatch;
use parking_lot::Mutex;

use crate::operator::Transform;

pub type Rows = BoxStream<'static, Result<Batch>>;
/// One worker's rows of a motion, in the form in which they travel.
pub type Messages = BoxStream<'static, Result<NarrowBatch>>;

/// Where the body of a [`generate`]d stream puts its batches.
pub struct Output(Arc<Mutex<Option<Batch>>>);

impl Output {
    /// Hands `batch` to the stream's consumer, and waits until the consumer asks for another.
    pub async fn emit(&self, batch: Batch) {
        *self.0.lock() = Some(batch);
        futures::pending!();
    }

    pub async fn still_working(&self) {
        self.emit(Batch::new(Vec::new(), 0)).await;
    }
}

/// Lets an operator be written as a plain loop. The body runs only while a batch is wanted.
pub fn generate<Body>(body: impl FnOnce(Output) -> Body) -> Rows
where
    Body: Future<Output = Result<()>> + Send + 'static,
{
    let slot = Arc::new(Mutex::new(None));
    let mut body = Box::pin(body(Output(slot.clone())).fuse());
    let mut ended = false;
    let next = move |context: &mut std::task::Context<'_>| match body.poll_unpin(context) {
        Poll::Ready(outcome) => {
            ended = true;
            Poll::Ready(outcome.err().map(Err))
        }
        Poll::Pending if ended => Poll::Ready(None),
        Poll::Pending => slot.lock().take().map_or(Poll::Pending, |batch| Poll::Ready(Some(Ok(batch)))),
    };
    stream::poll_fn(next).boxed()
}

/// A source that never waits.
pub fn pull(mut next: impl FnMut() -> Result<Option<Batch>> + Send + 'static) -> Rows {
    stream::poll_fn(move |_| Poll::Ready(next().transpose())).boxed()
}

pub fn scan(mut cursor: ScanCursor) -> Rows {
    stream::poll_fn(move |context| cursor.poll_next(context).map(Result::transpose)).boxed()
}

pub fn nothing() -> Rows {
    stream::empty().boxed()
}

/// One batch out for each batch in.
pub fn map(input: Rows, mut step: impl FnMut(Batch) -> Result<Batch> + Send + 'static) -> Rows {
    input.map(move |batch| step(batch?)).boxed()
}

pub fn transform(mut input: Rows, mut transform: Box<dyn Transform>) -> Rows {
    generate(|output| async move {
        loop {
            let next = input.try_next().await?;
            let ended = next.is_none();
            match next {
                Some(batch) => transform.push(batch)?,
                None => transform.finish()?,
            }
            while let Some(batch) = transform.pull()? {
                output.emit(batch).await;
            }
            if ended {
                return Ok(());
            }
        }
    })
}

/// Wraps the output of an operator that shares state with other queries. Unwinding could corrupt that state, so the
/// memory guard refuses the operator's allocations only in code that it marks as [`memory::refusable`].
pub fn sharing_state<T: 'static>(rows: BoxStream<'static, T>) -> BoxStream<'static, T> {
    struct Guarded<T>(Option<BoxStream<'static, T>>);
    impl<T> Drop for Guarded<T> {
        fn drop(&mut self) {
            memory::charge_to_process(|| self.0 = None);
        }
    }
    let mut guarded = Guarded(Some(rows));
    let next = move |context: &mut std::task::Context<'_>| {
        let rows = guarded.0.as_mut().expect("the rows are there until they are dropped");
        memory::sharing_state(|| rows.poll_next_unpin(context))
    };
    stream::poll_fn(next).boxed()
}

/// Shares one stream between several workers, so that what follows it runs in parallel.
pub fn spread<T: Send + 'static>(input: BoxStream<'static, T>, workers: usize) -> Vec<BoxStream<'static, T>> {
    let input = Arc::new(tokio::sync::Mutex::new(input.fuse()));
    let share = || {
        stream::unfold(input.clone(), |input| async move {
            let next = input.lock().await.next().await?;
            Some((next, input))
        })
    };
    (0..workers).map(|_| share().boxed()).collect()
}
