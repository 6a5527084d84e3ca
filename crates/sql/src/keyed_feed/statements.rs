//! The statements of a feed as a table, with a row for each.
//!
//! A driver may give each statement's parameters other types, so the text is bound once for each *signature*. What is computed
//! from parameters alone is then evaluated here for every statement, and becomes a column. An error in that fails the feed
//! even if no row needs the value, so whether it counts is left to the statement when it runs alone.

use std::cmp::Ordering;
use std::collections::HashMap;

use expr::{Column, ColumnId, CompareOp, Context, Evaluator, Expr};
use itertools::Itertools;
use model::{Batch, Result, Type, Value};
use plan::Columns;
use plan::logical::Logical;

use crate::feed::tells_statements_apart;
use crate::refusal::refuse;

pub(super) struct Statements {
    pub signatures: Vec<Signature>,
    /// Counts them from 0.
    pub ordinal: Column,
    columns: Vec<(Column, Vec<Value>)>,
    count: usize,
}

/// The statements whose parameters have the same types.
pub(super) struct Signature {
    /// What each parameter is bound to. No plan reads these.
    pub parameters: Vec<Column>,
    ordinals: Vec<usize>,
    values: Batch,
}

/// One of the comparisons by which a statement finds its rows.
pub(super) struct KeyPart {
    pub operator: CompareOp,
    /// Reads only the stored row.
    pub stored: Expr,
    /// A column of the [`Statements`].
    pub given: Column,
}

/// The statements with one key form a chain, in their order.
pub(super) struct Chains {
    pub heads: Vec<usize>,
    /// For each statement, the ordinal of the next in its chain, or NULL.
    pub next: Vec<Value>,
    pub longest: usize,
}

fn ordinal_value(ordinal: usize) -> Value {
    Value::Int(ordinal as i128)
}

impl Signature {
    /// Whether its value is known before any statement runs.
    pub fn gives(&self, expr: &Expr) -> bool {
        let is_parameter = |id: &ColumnId| self.parameters.iter().any(|parameter| parameter.id == *id);
        expr.columns().iter().all(is_parameter)
            && !expr.is_volatile()
            && !expr.needs_coordinator()
            && !tells_statements_apart(expr)
    }

    fn evaluate(&self, expr: &Expr, context: &Context, into: &mut [Value]) -> Result<()> {
        let ids = self.parameters.iter().map(|parameter| parameter.id).collect_vec();
        let values = Evaluator::new(expr, &ids, context)?.evaluate(&self.values)?;
        for (row, &ordinal) in self.ordinals.iter().enumerate() {
            into[ordinal] = Value::from_array(&values, row);
        }
        Ok(())
    }
}

impl Statements {
    /// `all` has the parameters of `count` statements, one after another.
    pub fn new(all: &[(Value, Type)], count: usize, names: &mut Columns) -> Result<Self> {
        let width = all.len() / count;
        let row = |ordinal: usize| &all[ordinal * width..][..width];
        let by_types = (0..count).into_group_map_by(|ordinal| row(*ordinal).iter().map(|(_, ty)| *ty).collect_vec());
        let mut signatures = Vec::new();
        for (types, ordinals) in by_types.into_iter().sorted_by_key(|(_, ordinals)| ordinals[0]) {
            let is_untyped = |ty: &Type| matches!(ty, Type::Unknown | Type::Void | Type::Record(_));
            refuse(types.iter().any(is_untyped), "this parameter in a feed")?;
            let array =
                |(at, ty): (usize, &Type)| Value::to_array(ty.layout(), ordinals.iter().map(|it| &row(*it)[at].0));
            let values = Batch::new(types.iter().enumerate().map(array).collect(), ordinals.len());
            let parameters = types.iter().map(|ty| names.add("parameter", *ty)).collect();
            signatures.push(Signature { parameters, ordinals, values });
        }
        let ordinal = names.add("ordinal", Type::Int8);
        Ok(Self { signatures, ordinal, columns: vec![(ordinal, (0..count).map(ordinal_value).collect())], count })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn add(&mut self, ty: Type, values: Vec<Value>, names: &mut Columns) -> Column {
        let column = names.add("parameter", ty);
        self.columns.push((column, values));
        column
    }

    /// Takes an expression of one type for each signature, which [gives](Signature::gives) it.
    pub fn add_given(&mut self, forms: &[&Expr], context: &Context, names: &mut Columns) -> Result<Column> {
        let mut values = vec![Value::Null; self.count];
        for (signature, form) in self.signatures.iter().zip(forms) {
            signature.evaluate(form, context, &mut values)?;
        }
        Ok(self.add(forms[0].ty(), values, names))
    }

    /// Takes an expression for each signature. Returns one for all, which reads this table instead of any parameter.
    pub fn unite(&mut self, forms: Vec<Expr>, context: &Context, names: &mut Columns) -> Result<Expr> {
        // Signatures share the column of their nth known part, so most forms come out the same.
        let mut positions = HashMap::new();
        let mut distinct: Vec<(Expr, Vec<usize>)> = Vec::new();
        for (signature, mut form) in self.signatures.iter().zip(forms) {
            let mut parts = Vec::new();
            form.replace(&mut |part| {
                if part.columns().is_empty() || !signature.gives(part) {
                    return None;
                }
                let position = *positions.entry((parts.len(), part.ty())).or_insert_with(|| {
                    self.columns.push((names.add("parameter", part.ty()), vec![Value::Null; self.count]));
                    self.columns.len() - 1
                });
                parts.push((position, part.clone()));
                Some(self.columns[position].0.into())
            });
            for (position, part) in parts {
                signature.evaluate(&part, context, &mut self.columns[position].1)?;
            }
            match distinct.iter_mut().find(|(other, _)| *other == form) {
                Some((_, ordinals)) => ordinals.extend(&signature.ordinals),
                None => distinct.push((form, signature.ordinals.clone())),
            }
        }
        let (last, _) = distinct.pop().expect("a feed has a statement");
        let mut branches = Vec::new();
        for (form, ordinals) in distinct {
            let mut has_form = vec![Value::Bool(false); self.count];
            ordinals.into_iter().for_each(|ordinal| has_form[ordinal] = Value::Bool(true));
            branches.push((self.add(Type::Bool, has_form, names).into(), form));
        }
        Ok(if branches.is_empty() { last } else { Expr::Case { branches, otherwise: Box::new(last) } })
    }

    pub fn values(&self, wanted: Column) -> &[Value] {
        &self.columns.iter().find(|(column, _)| *column == wanted).expect("it is one of these columns").1
    }

    pub fn are_alike(&self, any: Column, own: Column) -> bool {
        self.columns.iter().any(|(column, values)| *column == any && any.ty == own.ty && values == self.values(own))
    }

    pub fn chains(&self, key: &[KeyPart]) -> Chains {
        let columns = key.iter().map(|part| self.values(part.given)).collect_vec();
        let compare = |a: &usize, b: &usize| {
            let of_column = |values: &&[Value]| {
                let (a, b) = (&values[*a], &values[*b]);
                a.compare(b).unwrap_or_else(|| a.is_null().cmp(&b.is_null()))
            };
            columns.iter().map(of_column).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        };
        let equals_itself = |ordinal: usize| {
            key.iter().zip(&columns).all(|(part, values)| part.operator != CompareOp::Eq || !values[ordinal].is_null())
        };
        let sorted = (0..self.count).sorted_by(compare).collect_vec();
        let mut chains = Chains { heads: Vec::new(), next: vec![Value::Null; self.count], longest: 0 };
        for chain in sorted.chunk_by(|a, b| compare(a, b).is_eq() && equals_itself(*a)) {
            chains.heads.push(chain[0]);
            chains.longest = chains.longest.max(chain.len());
            chain.iter().tuple_windows().for_each(|(earlier, later)| chains.next[*earlier] = ordinal_value(*later));
        }
        chains
    }

    /// Some of the rows and columns, under new names.
    pub fn select(&self, ordinals: &[usize], wanted: &[Column], names: &mut Columns) -> (Logical, Vec<Column>) {
        let values = wanted.iter().map(|column| (self.values(*column), column.ty)).collect_vec();
        let row = |at: &usize| values.iter().map(|(values, ty)| Expr::Literal(values[*at].clone(), *ty)).collect();
        let columns = wanted.iter().map(|column| names.add_like(*column)).collect_vec();
        (Logical::Values { columns: columns.clone(), rows: ordinals.iter().map(row).collect() }, columns)
    }

    /// `proposed` are the rows of an INSERT, which come from a VALUES list with one for each statement.
    pub fn into_plan(self, proposed: Option<Logical>) -> Logical {
        let empty = || Logical::Values { columns: Vec::new(), rows: vec![Vec::new(); self.count] };
        let mut plan = proposed.unwrap_or_else(empty);
        let mut node = &mut plan;
        loop {
            match node {
                Logical::Values { columns, rows } => {
                    for (column, values) in self.columns {
                        columns.push(column);
                        rows.iter_mut().zip_eq(values).for_each(|(row, it)| row.push(Expr::Literal(it, column.ty)));
                    }
                    return plan;
                }
                Logical::Project { exprs, .. } => exprs.extend(self.columns.iter().map(|(it, _)| (*it, (*it).into()))),
                _ => {}
            }
            node = node.inputs_mut().remove(0);
        }
    }
}
