//! The operators that make and apply run-time filters away from joins and scans.

use std::sync::Arc;

use arrow::array::ArrayRef;
use columnar::{FilterTrial, KeyFilter, composite_key};
use expr::{Context, Expr};
use futures::TryStreamExt;
use model::{Batch, BatchView, Result, Type};
use plan::physical::{Node, Prefilter};

use super::filters::{FilterCollector, FilterWriter};
use super::gatherer::empty_key_filter;
use crate::operator::Writer;
use crate::rowset::columns::positions;
use crate::rowset::oversize::{self, BatchSizeCheck};
use crate::rowset::reads::ViewEvaluator;
use crate::stream::{self, Views};

/// Computes what stands for a row's key in a filter.
struct FilterKey(Vec<ViewEvaluator>);

impl FilterKey {
    fn new<'a>(parts: impl Iterator<Item = &'a Expr>, input: &Node, context: &Context) -> Result<Self> {
        let available = input.column_ids();
        parts.map(|part| ViewEvaluator::new(part, &available, context)).collect::<Result<_>>().map(Self)
    }

    fn evaluate(&self, batch: &BatchView) -> Result<ArrayRef> {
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
        let mut pending = vec![BatchView::from(batch)];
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
    mut rows: Views,
) -> Result<Views> {
    let key = FilterKey::new(key.iter(), &node.inputs[0], context)?;
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    let filter = filter.clone();
    Ok(stream::generate(|output: stream::Output<BatchView>| async move {
        let mut trial = FilterTrial::default();
        let mut pending = Vec::new();
        while let Some(batch) = rows.try_next().await? {
            if batch.rows() == 0 {
                output.still_working().await;
                continue;
            }
            if trial.rests() {
                output.emit(batch.project(outputs.iter().copied())).await;
                continue;
            }
            pending.push(batch);
            let select =
                |piece: &BatchView| Ok((piece.project(outputs.iter().copied()), filter.select(&key.evaluate(piece)?)));
            while let Some((piece, passed)) = oversize::apply_to_next(&mut pending, select)? {
                trial.record(&filter, piece.rows(), passed.count_set_bits());
                output.emit(piece.filter(&passed)).await;
            }
        }
        Ok(())
    }))
}
