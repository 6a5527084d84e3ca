//! The system relations and functions that tell of the session and the cluster as they are now, at no snapshot.

use std::sync::Arc;

use model::Type;
use system::{IntoValue, Module, Registry, Snapshot, function, relation};

use crate::Session;
use crate::settings::Settings;
use crate::transaction::View;

/// What their formulas read. Each statement has its own.
pub(crate) struct Live {
    settings: Settings,
}

const MODULES: &[Module<Live>] = &[SETTINGS];

const SETTINGS: Module<Live> = Module {
    relations: &[relation!(pg_catalog.pg_settings(12104), |live| for (name, value) in live.settings.all() => {
        name: Text = *name,
        setting: Text = *value,
    })],
    functions: &[function("current_setting", &[Type::Text], Type::Text, |live, args| {
        Ok(live.settings.get(&args.text(0).to_lowercase())?.into_value())
    })],
};

impl Session {
    /// The context of a statement that runs on this view.
    pub(crate) fn context_at(&self, view: &View) -> expr::Context {
        let snapshot = Snapshot { catalog: view.catalog.clone() };
        let live = Live { settings: self.settings.clone() };
        expr::Context { system: Some(Arc::new(Registry::new(snapshot, live, MODULES))), ..self.context().clone() }
    }
}
