//! Finds relations and functions by name or number, among this crate's and the session's.

use expr::system::{Batches, FunctionId, Heading, Pending, Request, Signature, System};
use model::catalog::QualifiedName;
use model::{ObjectId, Result, SqlError, Value};

use crate::{Function, Relation, Snapshot, pg_catalog};

/// Some relations and functions whose formulas read a `State`.
pub struct Module<State: 'static> {
    pub relations: &'static [Relation<State>],
    pub functions: &'static [Function<State>],
}

const OWN: &[Module<Snapshot>] = &[pg_catalog::MODULE];

fn relations<State>(modules: &'static [Module<State>]) -> impl Iterator<Item = &'static Relation<State>> {
    modules.iter().flat_map(|module| module.relations)
}

fn functions<State>(modules: &'static [Module<State>]) -> impl Iterator<Item = &'static Function<State>> {
    modules.iter().flat_map(|module| module.functions)
}

/// All that one statement may ask of the system.
pub struct Registry<Live: 'static> {
    snapshot: Snapshot,
    live: Live,
    modules: &'static [Module<Live>],
}

enum Found<Live: 'static> {
    Own(&'static Function<Snapshot>),
    Live(&'static Function<Live>),
}

impl<Live> Registry<Live> {
    pub fn new(snapshot: Snapshot, live: Live, modules: &'static [Module<Live>]) -> Self {
        Self { snapshot, live, modules }
    }

    fn headings(&self) -> impl Iterator<Item = &'static Heading> + use<Live> {
        relations(OWN).map(|own| &own.heading).chain(relations(self.modules).map(|live| &live.heading))
    }

    /// A function's id is its position here.
    fn signatures(&self) -> impl Iterator<Item = &'static Signature> + use<Live> {
        functions(OWN).map(|own| &own.signature).chain(functions(self.modules).map(|live| &live.signature))
    }

    fn function(&self, id: FunctionId) -> Found<Live> {
        let mut all = functions(OWN).map(Found::Own).chain(functions(self.modules).map(Found::Live));
        all.nth(id.0.into()).expect("the id came from this registry")
    }
}

impl<Live: Send + Sync> System for Registry<Live> {
    fn relation(&self, name: &QualifiedName) -> Option<&'static Heading> {
        self.headings().find(|heading| heading.name == name.name && heading.schema == name.schema)
    }

    fn expected_rows(&self, _: ObjectId) -> f64 {
        100.0
    }

    fn scan<'a>(&'a self, id: ObjectId, request: &'a Request) -> Pending<'a, Batches<'a>> {
        let own = relations(OWN).find(|own| own.heading.id == id).map(|own| (own.scan)(&self.snapshot, request));
        let live = || Some((relations(self.modules).find(|live| live.heading.id == id)?.scan)(&self.live, request));
        let missing = || Box::pin(std::future::ready(Err(SqlError::internal("no such system relation")))) as _;
        own.or_else(live).unwrap_or_else(missing)
    }

    fn overloads(&self, name: &str) -> Vec<(FunctionId, &'static Signature)> {
        (0..).map(FunctionId).zip(self.signatures()).filter(|(_, signature)| signature.name == name).collect()
    }

    fn prepare(&self, function: FunctionId) -> Pending<'_, ()> {
        let preparation = match self.function(function) {
            Found::Own(own) => own.preparation.map(|prepare| prepare(&self.snapshot)),
            Found::Live(live) => live.preparation.map(|prepare| prepare(&self.live)),
        };
        preparation.unwrap_or_else(|| Box::pin(std::future::ready(Ok(()))))
    }

    fn call(&self, function: FunctionId, args: &[Value]) -> Result<Value> {
        match self.function(function) {
            Found::Own(own) => own.call(&self.snapshot, args),
            Found::Live(live) => live.call(&self.live, args),
        }
    }
}
