//! Keeps the work for one archive apart from the operator's commands that stop it or set another.
//!
//! The log applies a fence, a failure or an announcement to whichever archive is set by then, and the answer that one
//! rests on may be half a minute old. The location would not tell them apart, since the same one may be set again.
//!
//! Invariant: no work that began before such a command proposes anything after it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use model::Result;
use protocol::{ArchiveChange, Command};
use tokio::sync::{Notify, RwLock};
use tokio::time::sleep;

use crate::Leader;

const INTERRUPT_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Setting {
    /// Work holds it shared, and a command exclusively.
    in_use: RwLock<()>,
    replaced: Notify,
}

impl Setting {
    /// Returns `None` if a command has cut the work short.
    pub(crate) async fn until_replaced<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let _in_use = self.in_use.read().await;
        tokio::select! {
            biased;
            () = self.replaced.notified() => None,
            outcome = work => Some(outcome),
        }
    }

    /// Begins some endless work anew after each command.
    pub(crate) async fn restart_when_replaced<F: Future<Output = Infallible>>(
        &self,
        work: impl Fn() -> F,
    ) -> Infallible {
        loop {
            self.until_replaced(work()).await;
        }
    }

    /// Work may be just about to listen, so it is told until it has let go.
    async fn keep_interrupting(&self) -> Infallible {
        loop {
            self.replaced.notify_waiters();
            sleep(INTERRUPT_EVERY).await;
        }
    }
}

impl Leader {
    /// Ends the work for the present archive, and logs the changes before any more begins.
    pub(crate) async fn replace_archive(self: &Arc<Self>, changes: Vec<ArchiveChange>) -> Result<()> {
        let leader = self.clone();
        // A caller that leaves must not let the work resume while a change is on its way into the log.
        let task = self.runtime.spawn(async move {
            let setting = &leader.archiver.setting;
            let _no_work = tokio::select! {
                biased;
                guard = setting.in_use.write() => guard,
                never = setting.keep_interrupting() => match never {},
            };
            for change in changes {
                leader.decree(Command::Archive(change)).await?;
            }
            Ok(())
        });
        task.await.map_err(interconnect::task_failed)?
    }
}
