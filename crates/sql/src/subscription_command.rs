//! CREATE, ALTER and DROP SUBSCRIPTION, as they were written. What they change depends on what the source answers.

use std::sync::Arc;

use model::catalog::{Lsn, Subscription};

use crate::command::RoleName;

pub(crate) enum SubscriptionCommand {
    Rename(String),
    Give(RoleName),
    Act(SubscriptionAction),
}

#[derive(Clone, Debug)]
pub enum SubscriptionAction {
    Create { connection: String, publications: Vec<String>, options: SubscriptionOptions },
    SetConnection(String),
    SetPublications(Vec<String>, Option<Refresh>),
    AddPublications(Vec<String>, Option<Refresh>),
    DropPublications(Vec<String>, Option<Refresh>),
    Refresh(Refresh),
    SetEnabled(bool),
    Set(SubscriptionOptions),
    Skip(Option<Lsn>),
    Drop { if_exists: bool },
}

/// Lists the publications' tables again.
#[derive(Clone, Copy, Debug)]
pub struct Refresh {
    pub copies_data: bool,
}

/// Each is unset if it was not given.
#[derive(Clone, Debug, Default)]
pub struct SubscriptionOptions {
    pub connect: Option<bool>,
    pub enabled: Option<bool>,
    pub create_slot: Option<bool>,
    pub copy_data: Option<bool>,
    pub refresh: Option<bool>,
    pub disable_on_error: Option<bool>,
    pub slot_name: Option<Option<String>>,
    pub lsn: Option<Option<Lsn>>,
}

#[derive(Clone, Debug)]
pub struct SubscriptionStatement {
    /// For CREATE, one that has only its id, database, name and owner.
    pub subscription: Arc<Subscription>,
    pub action: SubscriptionAction,
}

impl SubscriptionStatement {
    /// Whether it lists tables or drops a slot for a subscription that exists, which takes a while.
    pub fn works_at_source(&self) -> bool {
        use SubscriptionAction::{AddPublications, Drop, DropPublications, Refresh, SetPublications};
        matches!(
            self.action,
            SetPublications(..) | AddPublications(..) | DropPublications(..) | Refresh(_) | Drop { .. }
        )
    }

    pub fn tag(&self) -> &'static str {
        match self.action {
            SubscriptionAction::Create { .. } => "CREATE SUBSCRIPTION",
            SubscriptionAction::Drop { .. } => "DROP SUBSCRIPTION",
            _ => "ALTER SUBSCRIPTION",
        }
    }
}
