//! Shows a client each `tid` in its short form, and lets its statements give those back. See [`model::tid`].

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray};
use dispatch::{Field, Fields};
use expr::Expr;
use model::{Batch, Result, Type};
use plan::logical::Query;

use super::Session;
use crate::shown_tids::ShownTids;

impl Session {
    pub(super) async fn shorten_tids(&self, batch: Batch, fields: &Fields) -> Result<Batch> {
        // A table's own column is shown whole, so that a dump of it can be restored.
        let is_shortened = |field: &Field| field.ty == Type::Tid && field.origin.is_none();
        if !fields.iter().any(is_shortened) {
            return Ok(batch);
        }
        let mut columns = batch.columns().to_vec();
        for (column, field) in columns.iter_mut().zip(fields) {
            if is_shortened(field) {
                *column = Arc::new(Box::pin(self.shorten_column(column.as_binary())).await?);
            }
        }
        Ok(Batch::new(columns, batch.rows()))
    }

    async fn shorten_column(&self, column: &BinaryArray) -> Result<BinaryArray> {
        loop {
            let blocks = self.with_shown_tids(|shown| shown.blocks_without_alias(column));
            if blocks.is_empty() {
                break;
            }
            let numbering = self.leader.number_aliases(blocks.len() as u32);
            // With no alias left, the rest are shown whole. To use one again would let an old `ctid` name another row.
            let Some(first_number) = self.guard().run(numbering).await? else { break };
            self.with_shown_tids(|shown| shown.add(blocks, first_number))?;
        }
        Ok(self.with_shown_tids(|shown| shown.shorten(column)))
    }

    fn with_shown_tids<T>(&self, work: impl FnOnce(&mut ShownTids) -> T) -> T {
        work(self.shown_tids.lock().get_or_insert_with(|| ShownTids::new(self.memory.reservation())))
    }
}

/// Whether it makes a `tid` of text. No other query has to carry the aliases to the segments.
pub(super) fn reads_tids(query: &Query) -> bool {
    let is_cast = |part: &Expr| matches!(part, Expr::Cast { to, .. } if to.element().unwrap_or(*to) == Type::Tid);
    let mut has_cast = false;
    query
        .root
        .visit(&mut |node| node.exprs().iter().for_each(|expr| expr.visit(&mut |part| has_cast |= is_cast(part))));
    has_cast
}
