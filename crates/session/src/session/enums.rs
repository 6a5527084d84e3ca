//! Supplies the labels of enums to whatever reads their values from text.

use std::collections::BTreeSet;

use expr::{Context, Expr};
use model::catalog::Enums;
use model::{Result, Value};
use plan::logical::{Logical, Query};

use super::Session;
use super::setting_calls::visit_with_bodies;

/// Those that a plan may read, so that no others are sent to the segments.
pub(super) fn read_by(query: &Query, all: &Enums) -> Option<Enums> {
    let mut ids = BTreeSet::new();
    query.root.visit(&mut |node| {
        if let Logical::CopyIn(copy) = node {
            ids.extend(copy.columns.iter().filter_map(|(column, _)| column.ty.enum_id()));
        }
        let mut note = |part: &Expr| {
            ids.extend(part.ty().enum_id().filter(|_| !matches!(part, Expr::Column(_) | Expr::Literal(..))));
        };
        node.exprs().into_iter().for_each(|expr| visit_with_bodies(expr, &mut note));
    });
    all.only(ids)
}

impl Session {
    /// Reads a parameter of an enum. A label that is committed never changes, so a snapshot is needed only for a new one.
    /// A session keeps none of its own, since a rollback of the cluster may take one back.
    pub async fn read_enum(&mut self, read: impl Fn(&Self, &Context) -> Result<Value>) -> Result<Value> {
        if let Ok(value) = read(self, &Context { enums: self.leader.latest_catalog().enums(), ..Context::default() }) {
            return Ok(value);
        }
        self.arm();
        self.begin_statement(None)?;
        let view = self.guard().run(self.view_of_definitions()).await?;
        read(self, &Context { enums: view.catalog.enums(), ..Context::default() })
    }
}
