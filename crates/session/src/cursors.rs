//! The cursors and the portals that a session has open, and when each ends. They share their names.
//!
//! Invariant: a cursor never goes on past rows that a failed statement took from it.

use std::collections::HashMap;
use std::sync::Arc;

use dispatch::{Field, Fields, ReadView, Rows};
use expr::Format;
use memory::Reservation;
use model::{Result, RoleId, SqlError, SqlState, Type, Value};

use crate::identity::Identity;
use crate::outcome::Tag;
use crate::prepared::Prepared;
use crate::system_views::pg_settings::Assignments;

/// What a portal keeps of the moment of its Bind.
pub struct PortalStart {
    /// `None` if it returns no rows.
    pub fields: Option<Fields>,
    /// For a query that has not begun.
    pub(crate) view: Option<ReadView>,
    pub(crate) names: Option<Names>,
    pub(crate) identity: Identity,
    /// The setting.
    pub(crate) search_path: String,
    pub(crate) transactions_ended: u64,
    pub(crate) savepoints_before: u64,
}

pub struct Portal {
    pub prepared: Arc<Prepared>,
    pub parameters: Vec<(Value, Type)>,
    pub formats: Vec<Format>,
    pub progress: Progress,
    pub start: PortalStart,
    pub _memory: Reservation,
}

pub enum Progress {
    NotStarted,
    Reading(Box<Rows>, Tag),
    /// SQL has fetched from it, so its rows are with the cursor of the same name.
    InCursor(Tag),
    Done,
}

pub(crate) fn cannot_be_run() -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal cannot be run")
}

/// How the names of a query or a write are looked up.
#[derive(Clone)]
pub(crate) struct Names {
    pub role: RoleId,
    /// The setting.
    pub search_path: String,
    /// Whether it is that role whose rights are checked. A write's are checked when it is executed.
    pub has_rights: bool,
}

impl PortalStart {
    /// About what it takes beside itself.
    pub fn bytes(&self) -> usize {
        let fields = self.fields.iter().flatten().map(|field| size_of_val(field) + field.name.len());
        fields.sum::<usize>() + 2 * self.search_path.len()
    }

    /// The client will decode the rows by the description that it was given.
    pub(crate) fn check_result_type(&self, fields: &Fields) -> Result<()> {
        check_result_type(self.fields.as_ref(), Some(fields))
    }
}

pub(crate) fn check_result_type(described: Option<&Fields>, actual: Option<&Fields>) -> Result<()> {
    let is_same = |(old, new): (&Field, &Field)| {
        // A field may gain a modifier just because the parameters now have values, and that misleads no driver.
        let keeps_modifier = old.modifier.is_none() || old.described_modifier() == new.described_modifier();
        old.name == new.name && old.ty.oid() == new.ty.oid() && old.row_type == new.row_type && keeps_modifier
    };
    match (described, actual) {
        (None, None) => Ok(()),
        (Some(old), Some(new)) if old.len() == new.len() && old.iter().zip(new).all(is_same) => Ok(()),
        _ => Err(SqlError::stale_statement()),
    }
}

pub(crate) struct Cursor {
    pub rows: Rows,
    /// For one declared WITH HOLD, the transaction that must commit for it to outlive that transaction.
    pub held_since: Option<u64>,
    /// How many savepoints had been made when it was declared. Rolling back to any of those closes it.
    pub savepoints_before: u64,
    /// What its query has asked of `set_config`. It runs ahead, but that takes effect only at a FETCH.
    pub assignments: Assignments,
    /// Set once a FETCH has failed, perhaps after taking rows.
    pub has_failed: bool,
    pub _memory: Reservation,
}

pub(crate) fn no_such_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}

#[derive(Default)]
pub struct Cursors {
    cursors: HashMap<String, Cursor>,
    /// All but the one that is being executed.
    portals: HashMap<String, Portal>,
    /// The cursor whose rows the running statement has taken, until they have been delivered.
    fetching: Option<String>,
    /// The earliest savepoint that has been rolled back to since a portal was last executed.
    rolled_back_to: Option<u64>,
    /// Rises as each transaction ends.
    transactions_ended: u64,
}

impl Cursors {
    /// A client that asks for only some of a portal's rows gives it a name.
    pub(crate) fn may_have_running_query(&self) -> bool {
        !self.cursors.is_empty() || self.portals.keys().any(|name| !name.is_empty())
    }

    pub fn add_portal(&mut self, name: String, portal: Portal) {
        self.portals.insert(name, portal);
    }

    pub fn portal(&self, name: &str) -> Option<&Portal> {
        self.portals.get(name)
    }

    /// Lends a portal for an Execute, after which [`Self::return_portal`] must follow.
    pub fn take_portal(&mut self, name: &str) -> Option<Portal> {
        self.rolled_back_to = None;
        self.portals.remove(name)
    }

    /// Its own statement may have ended it.
    pub fn return_portal(&mut self, name: String, portal: Portal) {
        let is_rolled_back = self.rolled_back_to.is_some_and(|number| number <= portal.start.savepoints_before);
        if portal.start.transactions_ended == self.transactions_ended && !is_rolled_back {
            self.add_portal(name, portal);
        }
    }

    /// Closes a cursor or a portal, and says whether there was one.
    pub fn close(&mut self, name: &str) -> bool {
        let was_portal = self.portals.remove(name).is_some();
        self.cursors.remove(name).is_some() || was_portal
    }

    pub(crate) fn close_all(&mut self) {
        self.portals.clear();
        self.cursors.clear();
    }

    /// The columns of a cursor or a portal.
    pub fn fields_of(&self, name: &str) -> Option<Fields> {
        match self.cursors.get(name) {
            Some(cursor) => Some(cursor.rows.fields.clone()),
            None => self.portals.get(name)?.start.fields.clone(),
        }
    }

    pub fn check_name_is_free(&self, name: &str) -> Result<()> {
        if self.cursors.contains_key(name) || self.portals.contains_key(name) {
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        Ok(())
    }

    /// The rows that were asked for have been passed on.
    pub fn note_delivered(&mut self) {
        self.fetching = None;
    }

    pub(crate) fn fail_fetch(&mut self) {
        if let Some(cursor) = self.fetching.take().and_then(|name| self.cursors.get_mut(&name)) {
            cursor.has_failed = true;
            cursor.rows.close();
        }
    }

    pub(crate) fn cursor(&mut self, name: &str) -> Result<&mut Cursor> {
        self.cursors.get_mut(name).ok_or_else(|| no_such_cursor(name))
    }

    pub(crate) fn add_cursor(&mut self, name: String, cursor: Cursor) {
        self.cursors.insert(name, cursor);
    }

    pub(crate) fn portal_mut(&mut self, name: &str) -> Option<&mut Portal> {
        self.portals.get_mut(name)
    }

    /// Notes that the running statement takes this cursor's rows. [`Self::note_delivered`] or [`Self::fail_fetch`] must follow.
    pub(crate) fn begin_fetch(&mut self, name: String) {
        self.fetching = Some(name);
    }

    pub(crate) fn transactions_ended(&self) -> u64 {
        self.transactions_ended
    }

    /// Closes those that were opened since this savepoint was made.
    pub(crate) fn roll_back_to(&mut self, savepoint: u64) {
        self.cursors.retain(|_, cursor| cursor.savepoints_before < savepoint);
        self.portals.retain(|_, portal| portal.start.savepoints_before < savepoint);
        self.rolled_back_to = Some(self.rolled_back_to.map_or(savepoint, |earlier| earlier.min(savepoint)));
    }

    pub(crate) fn close_portals(&mut self) {
        self.portals.clear();
    }

    /// Closes all but the cursors WITH HOLD whose transaction has committed.
    pub(crate) fn end_transaction(&mut self, committed: bool) {
        let this = self.transactions_ended;
        self.cursors.retain(|_, cursor| cursor.held_since.is_some_and(|since| committed || since < this));
        self.close_portals();
        self.transactions_ended += 1;
    }
}
