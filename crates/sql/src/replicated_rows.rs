//! Has all copies of a replicated table change the same rows, when a volatile subquery, a volatile ON or `ctid` chooses them.
//!
//! A row id means nothing in another copy, so each copy usually runs the whole search by itself. A volatile one would then
//! choose other rows in each. So that search runs once, and each copy finds the chosen rows again by their values.
//!
//! Rows that are alike in every column are numbered, and the number is one more value. Each copy numbers them in the
//! order of its own row ids. That order does not show, since nothing else tells those rows apart.

use std::sync::Arc;

use expr::{Coercion, Column, CompareOp, Expr, SortKey};
use model::catalog::{Distribution, Table};
use model::{Result, Type};
use plan::WindowFunction;
use plan::logical::{JoinKind, Logical, Scan, ScanColumn};

use crate::binder::Binder;
use crate::scalar::check_comparable;
use crate::write::{RowAddress, reads};

impl Binder<'_> {
    /// Takes the search of an UPDATE or DELETE. Returns one with the same columns, and the address of the rows to change.
    pub fn choose_for_all_copies(
        &mut self,
        mut search: Logical,
        table: &Arc<Table>,
        address: RowAddress,
    ) -> Result<(Logical, RowAddress)> {
        if table.distribution != Distribution::Replicated {
            return Ok((search, address));
        }
        let is_by_tid = target_tid(&search).is_some_and(|tid| reads(&search, tid));
        if !is_by_tid && !has_correlated_call(&search) {
            return Ok((search, address));
        }
        // Rows that are alike differ in `ctid`, so the copy that is searched must change the very rows that it chose.
        let order = Vec::from_iter(is_by_tid.then(|| by_row_id(address)));
        let identity = self.identify_searched_rows(&mut search, order)?;
        self.find_in_each_copy(search, table, identity)
    }

    /// Joins each copy's rows to those that a search has chosen and [identified](Self::identified), and returns their address.
    pub fn find_in_each_copy(
        &mut self,
        search: Logical,
        table: &Arc<Table>,
        identity: Vec<Expr>,
    ) -> Result<(Logical, RowAddress)> {
        let (own_rows, _, own_address) = self.scan_to_change(table, None)?;
        let (own_rows, own_identity) = self.identified(own_rows, vec![by_row_id(own_address)])?;
        let same = |(own, chosen)| expr::compare(CompareOp::NotDistinct, own, chosen);
        let condition = Expr::all(own_identity.into_iter().zip(identity).map(same).collect::<Result<_>>()?);
        Ok((own_rows.join(JoinKind::Inner, search, condition), own_address))
    }

    /// The target's scan is the first leaf of a search. Returns the values that name each of its rows.
    fn identify_searched_rows(&mut self, node: &mut Logical, order: Vec<SortKey>) -> Result<Vec<Expr>> {
        if let Logical::Scan(_) = node {
            let identity;
            (*node, identity) = self.identified(node.take(), order)?;
            return Ok(identity);
        }
        let identity = self.identify_searched_rows(node.inputs_mut().remove(0), order)?;
        if let Logical::Project { exprs, .. } = node {
            exprs.extend(identity.iter().filter_map(|value| Some((value.as_column()?, value.clone()))));
        }
        Ok(identity)
    }

    /// Adds columns whose values together tell a scan's rows apart, and returns them.
    pub fn identified(&mut self, scan: Logical, order: Vec<SortKey>) -> Result<(Logical, Vec<Expr>)> {
        let Logical::Scan(Scan { columns, .. }) = &scan else { unreachable!("a target is a table") };
        let mut keys = Vec::new();
        for (column, _) in columns.iter().filter(|(_, source)| matches!(source, ScanColumn::Stored(_))) {
            keys.extend(exact_keys(*column)?.into_iter().map(|key| (self.columns.add("key", key.ty()), key)));
        }
        let mut identity: Vec<Expr> = keys.iter().map(|(key, _)| (*key).into()).collect();
        let (rows, number) = self.number_rows(scan.extend(keys), WindowFunction::RowNumber, identity.clone(), order);
        identity.push(number);
        Ok((rows, identity))
    }
}

fn by_row_id(address: RowAddress) -> SortKey {
    SortKey { expr: address.row_id.into(), descending: false, nulls_first: false }
}

fn target_tid(search: &Logical) -> Option<Column> {
    match search {
        Logical::Scan(scan) => Some(scan.columns.iter().find(|(_, source)| *source == ScanColumn::Tid)?.0),
        _ => target_tid(search.inputs().first()?),
    }
}

/// Whether a subquery or LATERAL item that reads the rows of a search is volatile.
fn has_correlated_call(search: &Logical) -> bool {
    let has_call =
        matches!(search, Logical::Join { right, .. } if right.is_volatile() && !right.free_columns().is_empty());
    has_call || search.inputs().first().is_some_and(|input| has_correlated_call(input))
}

/// Values that are equal for two rows only if the column is the same in both. `1.0` is not the same as `1.00`.
pub(crate) fn exact_keys(column: Column) -> Result<Vec<Expr>> {
    let has_spellings = matches!(
        column.ty.element().unwrap_or(column.ty),
        Type::Numeric | Type::Float4 | Type::Float8 | Type::Interval | Type::Json | Type::Jsonb
    ) || column.ty.element() == Some(Type::Char(None));
    let mut keys = Vec::from_iter(check_comparable(column.ty).ok().map(|()| expr::key_of(column.into())));
    if has_spellings {
        keys.push(expr::coerce(column.into(), Type::Text, Coercion::Explicit)?);
    }
    if column.ty == Type::Char(None) {
        // Its key and its text both leave out the padding.
        keys.push(expr::call("octet_length", vec![column.into()])?);
    }
    Ok(keys)
}
