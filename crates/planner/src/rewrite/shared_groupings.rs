//! Computes several groupings of the same tables in one pass.
//!
//! Tools write one subquery for each measure, and the subqueries differ only in their aggregates and in conditions on single
//! tables. The merged grouping reads the rows that any of them wants, and each one's own conditions become the FILTER of its
//! aggregates. It is kept as a CTE.
//!
//! Invariant: nothing that is merged can fail or vary, so it may be computed for another grouping's rows, or for no reader.

use expr::{Aggregate, Column, ColumnId, CompareOp, Expr, Hazard};
use itertools::Itertools;
use model::{Rule, Rules};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Scan, ScanColumn};

use super::offers::{Offer, Offers};
use crate::scalar::{ColumnSet, any, size, substitute};

/// Putting projections into one another could double an expression at each level.
const MAX_EXPRESSION_SIZE: usize = 200;
/// Each grouping is compared with each earlier one.
const MAX_GROUPINGS: usize = 128;

/// A grouping of inner joins, spelled in the columns of its scans.
#[derive(Clone)]
struct FlatGrouping {
    scans: Vec<Scan>,
    conjuncts: Vec<Expr>,
    keys: Vec<(Column, Expr)>,
    aggregates: Vec<(Column, Aggregate)>,
}

/// Groupings that can be merged, all spelled in the columns of the same scans.
struct Family {
    scans: Vec<Scan>,
    members: Vec<FlatGrouping>,
}

pub fn merge(root: &mut Logical, columns: &mut Columns, offers: &mut Offers, rules: &Rules) {
    if !rules.is_enabled(Rule::GroupingMerging) {
        return;
    }
    let mut groupings = Vec::new();
    root.visit(&mut |node| groupings.extend(FlatGrouping::of(node)));
    let mut families: Vec<Family> = Vec::new();
    for grouping in groupings.into_iter().take(MAX_GROUPINGS) {
        if !families.iter_mut().any(|family| family.adopt(&grouping)) {
            families.push(Family { scans: grouping.scans.clone(), members: vec![grouping] });
        }
    }
    for family in families.into_iter().filter(|family| family.members.len() > 1) {
        if offers.make(Offer::MergeGroupings(family.members[0].id())) {
            rules.record(Rule::GroupingMerging);
            family.merge(root, columns);
        }
    }
}

impl FlatGrouping {
    fn of(node: &Logical) -> Option<Self> {
        let Logical::Aggregate { input, keys, aggregates } = node else { return None };
        let is_plain = |(_, aggregate): &(Column, Aggregate)| aggregate.is_decomposable() && !aggregate.distinct;
        if keys.is_empty() && aggregates.is_empty() || !aggregates.iter().all(is_plain) {
            return None;
        }
        let mut flat = Self { scans: Vec::new(), conjuncts: Vec::new(), keys: Vec::new(), aggregates: Vec::new() };
        let outputs = flat.add(input)?;
        flat.scans.sort_by_key(|scan| scan.table.id);
        flat.keys = keys.iter().map(|key| (*key, (*key).into())).collect();
        flat.aggregates = aggregates.clone();
        flat.respell(&outputs);
        let is_harmless = !node.node_risks(&[Hazard::Error, Hazard::TooManyDigits, Hazard::Variation])
            && flat.exprs_mut().all(|expr| expr.is_speculable() && expr.may_be_tried());
        is_harmless.then_some(flat)
    }

    /// Adds a plan's scans and conditions, and returns its computed outputs.
    fn add(&mut self, node: &Logical) -> Option<Vec<(Column, Expr)>> {
        let (outputs, condition) = match node {
            Logical::Scan(scan) => {
                let is_stored = scan.columns.iter().all(|(_, source)| *source != ScanColumn::RowId);
                self.scans.push(scan.clone());
                return (is_stored && scan.recent.is_none()).then(Vec::new);
            }
            Logical::Project { input, exprs } => {
                let inputs = self.add(input)?;
                let exprs =
                    exprs.iter().map(|(column, expr)| (*column, substitute(expr.clone(), &inputs))).collect_vec();
                return exprs.iter().all(|(_, expr)| size(expr) <= MAX_EXPRESSION_SIZE).then_some(exprs);
            }
            Logical::Filter { input, predicate } => (self.add(input)?, predicate),
            Logical::Join { kind: JoinKind::Inner, left, right, condition } => {
                ([self.add(left)?, self.add(right)?].concat(), condition)
            }
            _ => return None,
        };
        self.conjuncts.extend(substitute(condition.clone(), &outputs).into_conjuncts());
        Some(outputs)
    }

    fn id(&self) -> ColumnId {
        self.outputs()[0].id
    }

    fn outputs(&self) -> Vec<Column> {
        self.keys.iter().map(|(key, _)| *key).chain(self.aggregates.iter().map(|(result, _)| *result)).collect()
    }

    fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let arguments = self.aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.exprs_mut());
        self.conjuncts.iter_mut().chain(self.keys.iter_mut().map(|(_, key)| key)).chain(arguments)
    }

    fn respell(&mut self, definitions: &[(Column, Expr)]) {
        self.exprs_mut().for_each(|expr| *expr = substitute(expr.clone(), definitions));
    }

    fn has_key(&self, expr: &Expr) -> bool {
        self.keys.iter().any(|(_, key)| key == expr)
    }
}

impl Family {
    /// Adds a grouping if it has the same tables, joins and keys as the others.
    fn adopt(&mut self, grouping: &FlatGrouping) -> bool {
        if !self.scans.iter().map(|scan| &scan.table).eq(grouping.scans.iter().map(|scan| &scan.table)) {
            return false;
        }
        let mut scans = self.scans.clone();
        let mut names = Vec::new();
        for (shared, own) in scans.iter_mut().zip(&grouping.scans) {
            for (column, source) in &own.columns {
                match shared.columns.iter().find(|(known, other)| other == source && known.ty == column.ty) {
                    Some((known, _)) => names.push((*column, (*known).into())),
                    None => shared.columns.push((*column, source.clone())),
                }
            }
        }
        let mut new = grouping.clone();
        new.respell(&names);
        let first = &self.members[0];
        let is_covered_by = |a: &FlatGrouping, b: &FlatGrouping| {
            a.keys.iter().all(|(_, key)| b.has_key(key))
                && a.conjuncts
                    .iter()
                    .all(|it| b.conjuncts.contains(it) || scans.iter().any(|scan| reads_only(it, scan)))
        };
        let is_alike = is_covered_by(first, &new) && is_covered_by(&new, first);
        if is_alike {
            self.scans = scans;
            self.members.push(new);
        }
        is_alike
    }

    fn merge(self, root: &mut Logical, columns: &mut Columns) {
        let Family { scans, members } = self;
        let is_common = |conjunct: &&Expr| members.iter().all(|member| member.conjuncts.contains(conjunct));
        let own = |member: &FlatGrouping| member.conjuncts.iter().filter(|it| !is_common(it)).cloned().collect_vec();
        let mut conditions = members[0].conjuncts.iter().filter(is_common).cloned().collect_vec();
        for scan in &scans {
            let demands = members.iter().map(|it| own(it).into_iter().filter(|it| reads_only(it, scan)).collect_vec());
            let demands = demands.unique().collect_vec();
            if demands.iter().all(|demand| !demand.is_empty()) {
                conditions.push(any(demands.into_iter().map(Expr::all).collect()));
            }
        }

        let keys = members[0].keys.iter().map(|(key, expr)| (columns.add_like(*key), expr.clone())).collect_vec();
        let mut aggregates = Vec::<(Column, Aggregate)>::new();
        let mut readers = Vec::new();
        for member in &members {
            let own = own(member);
            let mut computed = member.aggregates.clone();
            // A group is the member's only if one of its rows meets the member's conditions.
            let rows = (!keys.is_empty() && !own.is_empty()).then(|| columns.add("rows", model::Type::Int8));
            computed.extend(rows.map(|rows| (rows, Aggregate::count_rows())));
            let mut names = Vec::new();
            for (column, expr) in &member.keys {
                names.extend(keys.iter().find(|(_, key)| key == expr).map(|(key, _)| (*column, key.id)));
            }
            for (column, mut aggregate) in computed {
                let filter = own.iter().cloned().chain(aggregate.filter.take()).collect_vec();
                aggregate.filter = (!filter.is_empty()).then(|| Expr::all(filter));
                let position = aggregates.iter().position(|(_, known)| *known == aggregate).unwrap_or_else(|| {
                    aggregates.push((columns.add_like(column), aggregate));
                    aggregates.len() - 1
                });
                names.push((column, aggregates[position].0.id));
            }
            readers.push((member.outputs(), names, rows));
        }

        let joined = scans.into_iter().map(Logical::Scan).reduce(|a, b| a.join(JoinKind::Inner, b, Expr::TRUE));
        let input = joined.expect("a grouping has a scan").filter(Expr::all(conditions));
        let merged = input.extend(keys.clone()).aggregate(keys.iter().map(|(key, _)| *key).collect(), aggregates);
        // A member's key may be one of the scanned columns, which only its reader may now make.
        let (definition, renamed) = merged.duplicate(columns);
        let cte = columns.add_cte();
        for (outputs, names, rows) in readers {
            let names = names.into_iter().map(|(own, shared)| (own, renamed[&shared].id)).collect();
            let is_present = rows.map_or(Expr::TRUE, |rows| {
                Expr::Compare(CompareOp::Gt, Box::new(rows.into()), Box::new(Expr::bigint(0)))
            });
            let reader = Logical::CteScan { cte, columns: names }.filter(is_present);
            let reader = reader.project(outputs.iter().map(|column| (*column, (*column).into())).collect());
            root.visit_mut(&mut |node| {
                if matches!(node, Logical::Aggregate { input, .. } if is_flat(input)) && node.outputs() == outputs {
                    *node = reader.clone();
                }
            });
        }
        *root = root.take().after(cte, definition);
    }
}

/// Whether a plan only joins, filters and projects tables. A grouping of a grouping may have the same outputs as that one.
fn is_flat(node: &Logical) -> bool {
    let is_own =
        matches!(node, Logical::Scan(_) | Logical::Filter { .. } | Logical::Project { .. } | Logical::Join { .. });
    is_own && node.inputs().into_iter().all(is_flat)
}

fn reads_only(conjunct: &Expr, scan: &Scan) -> bool {
    conjunct.columns().is_subset(&scan.columns.iter().map(|(column, _)| column.id).collect::<ColumnSet>())
}
