//! The changes to the catalog that the open transaction has made, which are audited when it commits.

use memory::{Account, Reservation};
use model::Result;
use monitor::logbook::Action;

#[derive(Default)]
pub(crate) struct PendingAudit(Vec<AuditedChange>);

struct AuditedChange {
    action: Action,
    /// How many savepoints had been made by then. Rolling back to any of those undoes it.
    savepoints_before: u64,
    _memory: Reservation,
}

impl PendingAudit {
    pub fn add(&mut self, action: Action, savepoints_before: u64, memory: &Account) -> Result<()> {
        // The changes that one statement makes share its text.
        let new_text =
            action.text.as_deref().filter(|_| self.0.last().is_none_or(|last| last.action.text != action.text));
        let texts = action.objects.iter().map(String::as_str).chain(new_text);
        let _memory = memory.require(2 * size_of::<AuditedChange>() + texts.map(str::len).sum::<usize>())?;
        self.0.push(AuditedChange { action, savepoints_before, _memory });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes all the changes. Each comes with the reservation of its memory.
    pub fn take(&mut self) -> impl Iterator<Item = (Action, Reservation)> + use<> {
        std::mem::take(&mut self.0).into_iter().map(|change| (change.action, change._memory))
    }

    pub fn roll_back_to(&mut self, savepoint: u64) {
        self.0.retain(|change| change.savepoints_before < savepoint);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
