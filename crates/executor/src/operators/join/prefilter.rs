//! The operators that make and apply run-time filters away from joins and scans.

use std::sync::Arc;

use arrow::array::ArrayRef;
use columnar::{FilterTrial, KeyFilter, composite_key};
use expr::{Context, Evaluator, Expr};
use futures::TryStreamExt;
use model::{Batch, Result, Type};
use plan::physical::{Node, Prefilter};

use super::filters::{FilterCollector, FilterWriter};
use super::gatherer::empty_key_filter;
use crate::operator::Writer;
use crate::operators::rowwise::keep;
use crate::rowset::columns::positions;
use crate::rowset::oversize::{self, BatchSizeCheck};
use crate::stream::{self, Rows};

/// Computes what stands for a row's key in a filter.
struct FilterKey(Vec<Evaluator>);

impl FilterKey {
    fn new<'a>(parts: impl Iterator<Item = &'a Expr>, input: &Node, context: &Context) -> Result<Self> {
        let available = input.column_ids();
        parts.map(|part| Evaluator::new(part, &available, context)).collect::<Result<_>>().map(Self)
    }

    fn evaluate(&self, batch: &Batch) -> Result<ArrayRef> {
        let mut size_check = BatchSizeCheck::default();
        let mut parts = self.0.iter().map(|part| size_check.add(part.evaluate(batch)?)).collect::<Result<Vec<_>>>()?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { Arc::new(composite_key(&parts)) })
    }
}

/// Puts one worker's rows of a [`Prefilter`]'s source into its filter, and keeps none of them.
pub struct PrefilterWriter {
    key: FilterKey,
    filter: FilterWriter,
}

impl PrefilterWriter {
    pub fn new(node: &Node, plan: &Prefilter, collector: &FilterCollector, context: &Context) -> Result<Self> {
        let ty = if let [key] = &plan.keys[..] { key.build.ty() } else { Type::Int8 };
        Ok(Self {
            key: FilterKey::new(plan.keys.iter().map(|key| &key.build), &node.inputs[1], context)?,
            filter: collector.writer(empty_key_filter(ty, collector.small_bytes)),
        })
    }
}

impl Writer for PrefilterWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let mut pending = vec![batch];
        while let Some(keys) = oversize::apply_to_next(&mut pending, |piece| self.key.evaluate(piece))? {
            self.filter.insert(&keys)?;
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.filter.finish()
    }
}

/// Drops the rows whose key the filter rejects, for as long as that pays.
pub fn apply_filter(
    node: &Node,
    key: &[Expr],
    filter: &Arc<KeyFilter>,
    context: &Context,
    mut rows: Rows,
) -> Result<Rows> {
    let key = FilterKey::new(key.iter(), &node.inputs[0], context)?;
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    let filter = filter.clone();
    Ok(stream::generate(|output| async move {
        let mut trial = FilterTrial::default();
        let mut pending = Vec::new();
        while let Some(batch) = rows.try_next().await? {
            if batch.rows() == 0 {
                output.still_working().await;
                continue;
            }
            if trial.rests() {
                output.emit(batch.project(&outputs)).await;
                continue;
            }
            pending.push(batch);
            let select = |piece: &Batch| Ok((piece.project(&outputs), filter.select(&key.evaluate(piece)?)));
            while let Some((piece, passed)) = oversize::apply_to_next(&mut pending, select)? {
                trial.record(&filter, piece.rows(), passed.count_set_bits());
                output.emit(keep(piece, passed)?).await;
            }
        }
        Ok(())
    }))
}
