//! Answers one statement's scans and calls, from this crate's modules and the session's.

use std::sync::Arc;

use expr::system::{Batches, FunctionId, Heading, Pending, Request, Signature, System};
use model::catalog::QualifiedName;
use model::{ObjectId, Result, SqlError, Value};

use crate::extents::{self, Measure};
use crate::module::{functions, relations};
use crate::{Function, Listing, Module, Snapshot, information_schema, pg_catalog};

fn own_modules() -> impl Iterator<Item = &'static Module<Snapshot>> {
    pg_catalog::MODULES.iter().chain(information_schema::MODULES)
}

impl Listing {
    pub fn with<Live>(modules: &'static [Module<Live>]) -> Self {
        let own_headings = relations(own_modules()).map(|own| &own.heading);
        let headings: Vec<_> = own_headings.chain(relations(modules).map(|live| &live.heading)).collect();
        let own_signatures = functions(own_modules()).map(|own| &own.signature);
        let signatures: Vec<_> = own_signatures.chain(functions(modules).map(|live| &live.signature)).collect();
        Self::new(headings, &signatures, pg_catalog::type_routines())
    }
}

/// All that one statement may ask of the system.
pub struct Registry<Live: 'static> {
    snapshot: Snapshot,
    live: Live,
    modules: &'static [Module<Live>],
    /// What functions read in place of `snapshot`, once the statement's own calls have changed a definition.
    after_calls: Option<Snapshot>,
    before_calls: Arc<[Arc<dyn System>]>,
}

enum Found<Live: 'static> {
    Own(&'static Function<Snapshot>),
    Live(&'static Function<Live>),
}

impl<Live> Registry<Live> {
    /// The snapshot's listing must have been made with these modules.
    pub fn new(snapshot: Snapshot, live: Live, modules: &'static [Module<Live>]) -> Self {
        Self { snapshot, live, modules, after_calls: None, before_calls: Arc::default() }
    }

    /// For a statement whose own calls have changed definitions. As in PostgreSQL, its functions see that and its scans do not.
    #[must_use]
    pub fn amid_calls(self, before_calls: Arc<[Arc<dyn System>]>, after_calls: Snapshot) -> Self {
        Self { after_calls: Some(after_calls), before_calls, ..self }
    }

    fn snapshot_of_functions(&self) -> &Snapshot {
        self.after_calls.as_ref().unwrap_or(&self.snapshot)
    }

    fn function(&self, id: FunctionId) -> Found<Live> {
        let mut all = functions(own_modules()).map(Found::Own).chain(functions(self.modules).map(Found::Live));
        all.nth(id.0.into()).expect("the id came from this registry")
    }
}

impl<Live: Measure + Send + Sync> System for Registry<Live> {
    fn relation(&self, name: &QualifiedName) -> Option<&'static Heading> {
        let mut headings = self.snapshot.listing.headings.iter().copied();
        headings.find(|heading| heading.name == name.name && heading.schema == name.schema)
    }

    /// It tells what the rows stand for by what identifies them.
    fn expected_rows(&self, id: ObjectId) -> f64 {
        const FEW: f64 = 100.0;
        const COLUMNS_OF_A_RELATION: f64 = 10.0;
        let columns = self.snapshot.relation(id).map_or(&[][..], |relation| relation.columns());
        let has = |names: &[&str]| columns.iter().any(|column| names.contains(&column.name.as_str()));
        let relations = FEW + self.snapshot.catalog.relation_count() as f64;
        if has(&["attnum", "column_name"]) {
            COLUMNS_OF_A_RELATION * relations
        } else if has(&["relname", "table_name", "tablename", "adrelid", "objid", "localoid"]) {
            relations
        } else {
            FEW
        }
    }

    fn scan<'a>(&'a self, id: ObjectId, request: &'a Request) -> Pending<'a, Batches<'a>> {
        let own = relations(own_modules()).find(|own| own.heading.id == id).map(|own| -> Pending<_> {
            Box::pin(async move {
                if self.snapshot.extents.get().is_none() && extents::are_shown(&own.heading, request) {
                    let measured = self.live.extents().await?;
                    self.snapshot.extents.get_or_init(|| measured);
                }
                (own.scan)(&self.snapshot, request).await
            })
        });
        let live = || Some((relations(self.modules).find(|live| live.heading.id == id)?.scan)(&self.live, request));
        let missing = || Box::pin(std::future::ready(Err(SqlError::internal("no such system relation")))) as _;
        own.or_else(live).unwrap_or_else(missing)
    }

    fn overloads(&self, name: &str) -> Vec<(FunctionId, &'static Signature)> {
        self.snapshot.listing.overloads.get(name).cloned().unwrap_or_default()
    }

    fn prepare(&self, function: FunctionId) -> Pending<'_, ()> {
        let preparation = match self.function(function) {
            Found::Own(own) => own.preparation.map(|prepare| prepare(self.snapshot_of_functions())),
            Found::Live(live) => live.preparation.map(|prepare| prepare(&self.live)),
        };
        preparation.unwrap_or_else(|| Box::pin(std::future::ready(Ok(()))))
    }

    fn call(&self, function: FunctionId, args: &[Value]) -> Result<Value> {
        match self.function(function) {
            Found::Own(own) => own.call(self.snapshot_of_functions(), args),
            Found::Live(live) => live.call(&self.live, args),
        }
    }

    fn before(&self, defining_call: u32) -> Option<Arc<dyn System>> {
        self.before_calls.get(defining_call as usize).cloned()
    }
}
