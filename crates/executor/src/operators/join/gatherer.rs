//! Puts one worker's build rows into a run-time filter.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use columnar::{KeyFilterBuilder, composite_key};
use expr::{Context, Evaluator};
use model::{Batch, Result, Type};
use plan::physical::{FilterBasis, Join};

use super::spec::JoinSpec;

pub fn empty_key_filter(ty: Type, bytes: usize) -> KeyFilterBuilder {
    KeyFilterBuilder::new(ty.layout(), bytes).of_dates(ty == Type::Date)
}

/// Where a filter's values are in a batch of arranged build rows.
pub struct Gatherer {
    source: GatherKey,
    ty: Type,
}

enum GatherKey {
    Keys(Vec<usize>),
    Bound { value: Evaluator, is_floor: bool },
}

impl Gatherer {
    pub fn new(basis: &FilterBasis, join: &Join, spec: &JoinSpec, context: &Context) -> Result<Self> {
        let (source, ty) = match basis {
            FilterBasis::Keys(keys) => {
                let ty = if let [key] = keys[..] { join.keys[key].build.ty() } else { Type::Int8 };
                (GatherKey::Keys(keys.iter().map(|key| spec.build.keys[*key]).collect()), ty)
            }
            FilterBasis::Bound { build, is_floor, .. } => (
                GatherKey::Bound { value: Evaluator::new(build, &spec.build_payload, context)?, is_floor: *is_floor },
                build.ty(),
            ),
        };
        Ok(Self { source, ty })
    }

    pub fn empty_filter(&self, bytes: usize) -> KeyFilterBuilder {
        match self.source {
            GatherKey::Keys(_) => empty_key_filter(self.ty, bytes),
            GatherKey::Bound { is_floor, .. } => KeyFilterBuilder::of_bounds(is_floor).of_dates(self.ty == Type::Date),
        }
    }

    pub fn values(&self, arranged: &Batch) -> ArrayRef {
        match &self.source {
            GatherKey::Keys(keys) if keys.len() == 1 => arranged.column(keys[0]).clone(),
            GatherKey::Keys(keys) => Arc::new(composite_key(arranged.project(keys).columns())),
            // It may fail for a row that the join will never ask about. The filter then lets everything through.
            GatherKey::Bound { value, .. } => {
                value.evaluate(arranged).unwrap_or_else(|_| Arc::new(Int64Array::from(vec![i64::MIN, i64::MAX])))
            }
        }
    }
}
