//! Fails on constant arithmetic such as `1/0`, which PostgreSQL computes while it plans even if no row would reach it.
//!
//! PostgreSQL skips what a constant condition guards, the outputs of a subquery that nothing uses, and a subquery that
//! a filter empties. So this looks only where it surely computes: the outermost select list and WHERE, and the outputs
//! of the subqueries that those use. So it does in a VALUES list that makes calls, whose later rows a limit may spare.
//! Any other constant fails when a row reaches it.
//!
//! Invariant: no statement fails here that PostgreSQL answers. No rule changes which ones do.

use std::collections::{HashMap, HashSet};

use expr::{Column, ColumnId, Context, Expr};
use model::{Result, SqlState, Type, Value};
use plan::logical::{JoinKind, Logical};

use crate::scalar::{ids, substitute};

const CERTAIN_ERRORS: [SqlState; 2] = [SqlState::DIVISION_BY_ZERO, SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION];

pub fn check(root: &Logical, outputs: &[Column]) -> Result<()> {
    let mut search = Search::default();
    let mut listed = HashSet::new();
    root.visit(&mut |node| {
        if let Logical::Scan(scan) = node {
            search.variables.extend(scan.columns.iter().map(|(column, _)| column.id));
        } else if is_list_of_calls(node) {
            listed.extend(ids(&node.outputs()));
        }
    });
    // These vary only to let the search through a filter. Their list may be in a subquery that a NULL spares.
    search.variables.extend(&listed);
    search.collect(root);
    search.variables.retain(|column| !listed.contains(column));
    search.collect_single_row(root);
    // Only now, since a filter with a subquery may stand apart from the constants that guard it.
    search.variables.extend(std::mem::take(&mut search.subquery_results));
    outputs.iter().for_each(|column| search.use_column(column.id));
    while let Some(expr) = search.pending.pop() {
        search.visit(expr)?;
    }
    Ok(())
}

#[derive(Default)]
struct Search<'a> {
    /// The expressions that make the columns which have not been found in use yet.
    definitions: HashMap<ColumnId, &'a Expr>,
    /// The columns that PostgreSQL never takes for constants.
    variables: HashSet<ColumnId>,
    subquery_results: Vec<ColumnId>,
    /// The numbers of a one-row VALUES in FROM, which PostgreSQL puts in the place of their columns.
    constants: Vec<(Column, Expr)>,
    /// What PostgreSQL is sure to compute, and has yet to be visited.
    pending: Vec<&'a Expr>,
    /// Has every rule enabled, and keeps those that fire out of the statement's record.
    context: Context,
}

impl<'a> Search<'a> {
    fn collect(&mut self, node: &'a Logical) {
        match node {
            Logical::Project { input, exprs } => {
                let computed = exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column));
                self.definitions.extend(computed.map(|(column, expr)| (column.id, expr)));
                self.collect(input);
            }
            Logical::Sort { input, .. } | Logical::Barrier { input } | Logical::Limit { input, .. } => {
                self.collect(input)
            }
            Logical::Join { kind: kind @ (JoinKind::Single | JoinKind::Mark { .. }), left, right, .. } => {
                if let JoinKind::Mark { mark, test } = kind {
                    self.definitions.insert(mark.id, test);
                    self.subquery_results.push(mark.id);
                } else {
                    self.subquery_results.extend(right.outputs().iter().map(|column| column.id));
                }
                self.collect(left);
                // The subquery may be in a branch that is skipped, so its WHERE is left alone.
                let certain = self.pending.len();
                self.collect(right);
                self.pending.truncate(certain);
            }
            // Conditions with subqueries are filters of their own, apart from the constants that may guard them.
            Logical::Filter { input, predicate } if self.varies(predicate) => {
                self.pending.push(predicate);
                if is_list_of_calls(input) {
                    self.collect(input);
                }
            }
            Logical::Values { .. } if is_list_of_calls(node) => self.pending.extend(node.exprs()),
            _ => {}
        }
    }

    /// Stops at whatever may keep PostgreSQL from merging a subquery in FROM into the query around it.
    fn collect_single_row(&mut self, node: &Logical) {
        match node {
            Logical::Project { input, exprs } if !exprs.iter().any(|(_, expr)| expr.is_volatile()) => {
                self.collect_single_row(input);
                for (column, expr) in exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column)) {
                    let source = self.constants.iter().find(|(source, _)| expr.as_column() == Some(*source));
                    self.constants.extend(source.map(|(_, value)| (*column, value.clone())));
                }
            }
            Logical::Join { kind: JoinKind::Single | JoinKind::Mark { .. }, left, .. } => self.collect_single_row(left),
            Logical::Values { columns, rows } if rows.len() == 1 && !rows[0].iter().any(Expr::is_volatile) => {
                let values = columns.iter().copied().zip(rows[0].iter().cloned());
                self.constants = values.filter(|(_, value)| is_constant_arithmetic(value, &[])).collect();
            }
            _ => {}
        }
    }

    fn use_column(&mut self, column: ColumnId) {
        self.pending.extend(self.definitions.remove(&column));
    }

    fn visit(&mut self, expr: &'a Expr) -> Result<()> {
        match expr {
            Expr::Column(column) => self.use_column(column.id),
            Expr::And(operands) | Expr::Or(operands) | Expr::Coalesce(operands) => {
                for operand in operands {
                    self.visit(operand)?;
                    if !self.varies(operand) {
                        break;
                    }
                }
            }
            Expr::Case { branches, otherwise } => {
                for (condition, result) in branches {
                    self.visit(condition)?;
                    if !self.varies(condition) {
                        return Ok(());
                    }
                    self.visit(result)?;
                }
                self.visit(otherwise)?;
            }
            Expr::Literal(..) => {}
            _ if is_constant_arithmetic(expr, &self.constants) => {
                match expr::evaluate_constant(&substitute(expr.clone(), &self.constants), &self.context) {
                    Err(error) if CERTAIN_ERRORS.contains(&error.state) => return Err(error),
                    // Any other error may come from a limit that PostgreSQL does not have, such as a numeric's digits.
                    _ => {}
                }
            }
            _ => expr.children().into_iter().try_for_each(|operand| self.visit(operand))?,
        }
        Ok(())
    }

    /// Whether PostgreSQL surely cannot reduce this to a constant. A column of a subquery in FROM may turn out to be one.
    fn varies(&self, expr: &Expr) -> bool {
        let expr = substitute(expr.clone(), &self.constants);
        let mut has_null = false;
        expr.visit(&mut |part| has_null |= matches!(part, Expr::Literal(Value::Null, _)));
        let columns = expr.columns();
        !has_null
            && !columns.is_empty()
            && columns.iter().all(|column| self.variables.contains(column))
            && !expr::simplify(expr, &self.context).columns().is_empty()
    }
}

fn is_list_of_calls(node: &Logical) -> bool {
    matches!(node, Logical::Values { rows, .. } if rows.len() > 1) && node.runs_even_if_unused()
}

/// Such an expression depends on no setting, and takes no time to compute.
fn is_constant_arithmetic(expr: &Expr, constants: &[(Column, Expr)]) -> bool {
    use expr::Operator::{Divide, Minus, Modulo, Plus, SquareRoot, Times};
    let is_number = expr.ty().is_exact_number() || matches!(expr.ty(), Type::Float4 | Type::Float8);
    is_number
        && match expr {
            Expr::Literal(..) => true,
            Expr::Column(column) => constants.iter().any(|(constant, _)| constant == column),
            Expr::Cast { input, .. } => is_constant_arithmetic(input, constants),
            Expr::Call { function, args, .. } => {
                matches!(function.operator(), Some(Plus | Minus | Times | Divide | Modulo | SquareRoot))
                    && args.iter().all(|arg| is_constant_arithmetic(arg, constants))
            }
            _ => false,
        }
}
