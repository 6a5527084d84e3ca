//! Groups by `url` alone where a query groups by `url, lower(url)`, and computes the other key for each group.
//!
//! Reporting tools put every column that they show among the keys. Such a key parts no rows that the others do not.
//!
//! Invariant: the key is computed from the same values as before, only once for each, so it fails if it would have.

use expr::{Column, Expr, equal_means_same};
use model::{Rule, Rules};
use plan::logical::Logical;

use crate::scalar::{ColumnSet, columns_of};

/// It must follow the passes that sink predicates and limits, which could keep some groups from the key's expression.
pub fn eliminate(root: &mut Logical, outputs: &ColumnSet, rules: &Rules) {
    let mut used = outputs.clone();
    root.visit(&mut |node| used.extend(columns_of(node.exprs())));
    root.visit_mut(&mut |node| {
        let dependent = take_dependent_keys(node, &used, rules);
        if !dependent.is_empty() {
            *node = node.take().extend(dependent);
        }
    });
}

/// Removes such keys from a grouping, and returns their expressions in terms of the keys that are left.
fn take_dependent_keys(node: &mut Logical, used: &ColumnSet, rules: &Rules) -> Vec<(Column, Expr)> {
    let Logical::Aggregate { input, keys, aggregates } = node else { return Vec::new() };
    let Logical::Project { exprs, .. } = &mut **input else { return Vec::new() };
    let plain_keys: Vec<(Column, Column)> = exprs
        .iter()
        .filter(|(key, _)| keys.contains(key) && equal_means_same(key.ty))
        .filter_map(|(key, expr)| Some((expr.as_column().filter(|source| source.ty == key.ty)?, *key)))
        .collect();
    let sources: ColumnSet = plain_keys.iter().map(|(source, _)| source.id).collect();
    let arguments = columns_of(aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs()));
    let is_dependent = |(key, expr): &mut (Column, Expr)| {
        keys.contains(key)
            && !sources.is_empty()
            && expr.as_column().is_none()
            && expr.columns().is_subset(&sources)
            && !expr.is_volatile()
            && !arguments.contains(&key.id)
            // A column that nothing uses would not be computed at all.
            && (used.contains(&key.id) || !expr.can_fail())
            && rules.try_fire(Rule::DependentKeyElimination)
    };
    let mut dependent: Vec<_> = exprs.extract_if(.., is_dependent).collect();
    for (key, expr) in &mut dependent {
        keys.retain(|other| other != key);
        expr.replace(&mut |part| {
            plain_keys.iter().find(|(source, _)| part.as_column() == Some(*source)).map(|(_, key)| (*key).into())
        });
    }
    dependent
}
