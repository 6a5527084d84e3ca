//! Groups by the SHA-256 of a long text, where nothing needs the text but to tell it from others.
//!
//! That is so in `count(DISTINCT payload)`, and when the rows of a DISTINCT are only counted. A digest costs less to compute
//! than its text does to move and to hold. Nobody has found two texts that have the same.

use std::collections::HashMap;

use expr::{AggregateFunction, Column, ColumnId, Expr};
use model::{Rule, Type};
use plan::Columns;
use plan::logical::{Logical, ScanColumn};

use crate::Environment;
use crate::scalar::{ColumnSet, columns_of, ids, rename};

/// Shorter texts, or fewer distinct ones, are grouped as cheaply as they are digested.
const MIN_BYTES: f64 = 128.0;
const MIN_VALUES: f64 = 50e3;

pub fn digest_long_keys(root: &mut Logical, outputs: &[Column], columns: &mut Columns, environment: &Environment) {
    if !environment.rules().is_enabled(Rule::LongKeyDigests) {
        return;
    }
    let long = long_texts(root, environment);
    if !long.is_empty() {
        Digester { long, columns, environment }.visit(root, &ids(outputs), &mut HashMap::new());
    }
}

/// The scanned columns that are worth digesting, and their other names.
fn long_texts(root: &mut Logical, environment: &Environment) -> ColumnSet {
    let is_forced = environment.options.exaggeration % 2 == 1;
    let mut long = ColumnSet::new();
    root.visit_mut(&mut |node| match node {
        Logical::Scan(scan) => {
            for (column, source) in
                scan.columns.iter().filter(|(column, _)| matches!(column.ty, Type::Text | Type::Varchar(_)))
            {
                let ScanColumn::Stored(stored) = source else { continue };
                let table = environment.statistics.get(&scan.table.id);
                let statistics = table.and_then(|table| table.columns.get(&stored.number));
                if is_forced || statistics.is_some_and(|it| it.width >= MIN_BYTES && it.distinct >= MIN_VALUES) {
                    long.insert(column.id);
                }
            }
        }
        Logical::Project { exprs, .. } => {
            for (name, expr) in exprs.iter() {
                if expr.as_column().is_some_and(|source| long.contains(&source.id) && source.ty == name.ty) {
                    long.insert(name.id);
                }
            }
        }
        Logical::CteScan { columns, .. } => {
            let names: Vec<_> = columns.iter().filter(|(_, shared)| long.contains(shared)).collect();
            long.extend(names.into_iter().map(|(own, _)| own.id));
        }
        _ => {}
    });
    long
}

struct Digester<'a> {
    long: ColumnSet,
    columns: &'a mut Columns,
    environment: &'a Environment<'a>,
}

impl Digester<'_> {
    /// `needed` has the node's columns whose values matter. The others that it outputs may be replaced by their digests, which
    /// it adds to `digests`.
    fn visit(&mut self, node: &mut Logical, needed: &ColumnSet, digests: &mut HashMap<ColumnId, Column>) {
        match node {
            Logical::Aggregate { input, keys, aggregates } => {
                let is_only_counted = |aggregate: &expr::Aggregate| {
                    aggregate.function == AggregateFunction::Count
                        && aggregate.filter.is_none()
                        && aggregate.args.iter().all(|argument| argument.as_column().is_some())
                };
                let others = aggregates.iter().map(|(_, it)| it).filter(|aggregate| !is_only_counted(aggregate));
                let mut needed_here = columns_of(others.flat_map(|aggregate| aggregate.exprs()));
                needed_here.extend(ids(keys).intersection(needed));
                let mut own = HashMap::new();
                self.visit(input, &needed_here, &mut own);
                let distinct = aggregates.iter().filter(|(_, it)| it.distinct).flat_map(|(_, it)| &it.args);
                let grouped: Vec<_> = keys.iter().copied().chain(distinct.filter_map(Expr::as_column)).collect();
                let mut computed = Vec::new();
                for text in grouped.into_iter().filter(|it| self.long.contains(&it.id) && !needed_here.contains(&it.id))
                {
                    own.entry(text.id).or_insert_with(|| {
                        self.environment.rules().record(Rule::LongKeyDigests);
                        let digest = self.columns.add("digest", Type::Bytea);
                        computed.push((digest, expr::call(expr::DIGEST, vec![text.into()]).expect("it takes a text")));
                        digest
                    });
                }
                **input = input.take().extend(computed);
                aggregates.iter_mut().flat_map(|(_, it)| it.exprs_mut()).for_each(|expr| rename(expr, &own));
                for key in keys {
                    if let Some(&digest) = own.get(&key.id) {
                        digests.insert(std::mem::replace(key, digest).id, digest);
                    }
                }
            }
            Logical::Filter { input, predicate } => self.visit(input, &(needed | &predicate.columns()), digests),
            Logical::Project { input, exprs } => {
                self.visit(input, &columns_of(exprs.iter().map(|(_, it)| it)), digests)
            }
            _ => {
                for input in node.inputs_mut() {
                    self.visit(input, &ids(&input.outputs()), digests);
                }
            }
        }
    }
}
