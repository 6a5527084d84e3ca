//! Shows a client each `tid` in its short form, and lets its statements give those back. See [`model::tid`].

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray};
use dispatch::{Field, Fields};
use expr::Expr;
use memory::Reservation;
use model::tid::{Tid, TidAliases};
use model::{Batch, Result, Type};
use plan::logical::Query;

use super::Session;

pub(super) struct ShownTids {
    pub aliases: TidAliases,
    memory: Reservation,
}

impl Session {
    pub(super) fn shorten_tids(&self, batch: Batch, fields: &Fields) -> Result<Batch> {
        // A table's own column is shown whole, so that a dump of it can be restored.
        let is_shortened = |field: &Field| field.ty == Type::Tid && field.origin.is_none();
        if !fields.iter().any(is_shortened) {
            return Ok(batch);
        }
        let mut shown = self.shown_tids.lock();
        let ShownTids { aliases, memory } = shown
            .get_or_insert_with(|| ShownTids { aliases: TidAliases::default(), memory: self.memory.reservation() });
        let mut columns = batch.columns().to_vec();
        for (column, _) in columns.iter_mut().zip(fields).filter(|(_, field)| is_shortened(field)) {
            let mut shorten = |bytes| aliases.shorten(Tid::from_bytes(bytes)).map(Tid::to_bytes);
            let short = column.as_binary::<i32>().iter().map(|bytes| bytes.map(&mut shorten).transpose());
            let short = short.collect::<Result<BinaryArray>>();
            memory.require(aliases.bytes())?;
            *column = Arc::new(short?);
        }
        Ok(Batch::new(columns, batch.rows()))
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
