//! The system relations and functions that tell of the session and the cluster as they are now, at no snapshot.

use std::sync::Arc;

use memory::Global;
use system::{Asker, Listing, Module, Registry, Snapshot};

use crate::Session;
use crate::pg_settings::{self, StatementSettings};
use crate::transaction::View;
use crate::watching::{CLUSTER, QUERIES, SESSIONS, SIZES, Watcher};

/// What their formulas read. Each statement has its own.
pub(crate) struct Live {
    pub settings: StatementSettings,
    pub watcher: Watcher,
    pub database: String,
}

const MODULES: &[Module<Live>] = &[pg_settings::MODULE, SESSIONS, QUERIES, CLUSTER, SIZES];

pub(crate) static LISTING: Global<Listing> = Global::new(|| Listing::with(MODULES));

impl Session {
    /// The context of a statement that runs on this view.
    pub(crate) fn context_at(&self, view: &View) -> expr::Context {
        let role = self.current_role();
        let asker = Asker {
            role,
            database: self.database.clone(),
            search_path: self.settings.search_path(&view.catalog.roles().name_of(role), &self.temp_schema),
            temp_schema: self.temp_schema.clone(),
            time_zone: self.settings.text("timezone").to_owned(),
            segments: view.leader.segments(),
        };
        let snapshot = Snapshot::new(view.catalog.clone(), asker, &LISTING);
        let watcher = Watcher::new(self.warehouse.clone(), view.clone(), role, self.handle().pid);
        let live = Live { settings: self.statement_settings(), watcher, database: self.database.clone() };
        expr::Context { system: Some(Arc::new(Registry::new(snapshot, live, MODULES))), ..self.context().clone() }
    }
}
