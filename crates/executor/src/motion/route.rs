//! Picks a receiver for each row of a redistribution.

use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use expr::{ColumnId, Context, Evaluator};
use model::distribution::{hash_rows, segments_of};
use model::{Batch, Result, SqlError, Type};
use plan::physical::{HotKeys, Routing};

use crate::oversize::{self, Tally};
use crate::rowwise::position;

pub enum Router {
    Hash { keys: Vec<(Evaluator, Type)>, hot_hashes: Vec<u64>, hot_target: u16 },
    Explicit { column: usize },
}

impl Router {
    /// `None` if the routing treats all the rows of a batch alike. `home` is the receiver nearest to this sender.
    /// The target `receivers`, one past the last, means all of them.
    pub fn new(
        routing: &Routing,
        input: &[ColumnId],
        context: &Context,
        home: u16,
        receivers: u16,
    ) -> Result<Option<Self>> {
        Ok(match routing {
            _ if receivers == 1 => None,
            Routing::Redistribute { keys, hot } => {
                let compile = |key: &expr::Expr| Ok((Evaluator::new(key, input, context)?, key.ty()));
                let (hot_hashes, hot_target) = match hot {
                    HotKeys::None => (Vec::new(), home),
                    HotKeys::Stay(hashes) => (hashes.clone(), home),
                    HotKeys::Broadcast(hashes) => (hashes.clone(), receivers),
                };
                Some(Router::Hash { keys: keys.iter().map(compile).collect::<Result<_>>()?, hot_hashes, hot_target })
            }
            Routing::Explicit(column) => Some(Router::Explicit { column: position(column.id, input)? }),
            Routing::Gather { .. } | Routing::Broadcast | Routing::Deal => None,
        })
    }

    pub fn targets(&self, batch: &Batch, receivers: u16) -> Result<Vec<u16>> {
        let (mut pending, mut targets) = (vec![batch.clone()], Vec::new());
        while let Some(more) = oversize::apply_to_next(&mut pending, |piece| self.targets_at_once(piece, receivers))? {
            targets.extend(more);
        }
        Ok(targets)
    }

    fn targets_at_once(&self, batch: &Batch, receivers: u16) -> Result<Vec<u16>> {
        match self {
            Router::Hash { keys, hot_hashes, hot_target } => {
                let mut tally = Tally::default();
                let evaluate = |(key, ty): &(Evaluator, Type)| Ok((tally.add(key.evaluate(batch)?)?, *ty));
                let hashes = hash_rows(&keys.iter().map(evaluate).collect::<Result<Vec<_>>>()?, batch.rows())?;
                let mut targets = segments_of(&hashes, receivers);
                for hot in hot_hashes {
                    for (target, hash) in targets.iter_mut().zip(&hashes) {
                        *target = if hash == hot { *hot_target } else { *target };
                    }
                }
                Ok(targets)
            }
            Router::Explicit { column } => {
                let target = |segment: Option<i32>| {
                    let segment = segment.and_then(|segment| u16::try_from(segment).ok()).filter(|&s| s < receivers);
                    segment.ok_or_else(|| SqlError::internal("a row names a segment that does not exist"))
                };
                batch.column(*column).as_primitive::<Int32Type>().iter().map(target).collect()
            }
        }
    }
}
