//! Type modifiers: the precision, scale or length that PostgreSQL says a value has.
//!
//! CREATE TABLE AS gives its columns these, and PL/pgSQL the fields of a record. A bound expression cannot tell: a cast
//! that changes nothing binds to its operand, and a sum has a scale that nobody declared. So a modifier is worked out from
//! the syntax, as each node is bound, and a query leaves those of its outputs with its columns.
//!
//! PostgreSQL fills a new table from a plan, in which constants have been folded. So there a CASE or COALESCE has the
//! modifier of the branches that are left. That is the *folded* modifier, and a view or a UNION does not see it.

use std::collections::HashMap;
use std::ptr::from_ref;

use expr::{Column, ColumnId, Expr};
use itertools::Itertools;
use model::{Type, Value};
use plan::Modifier;

use crate::binder::Binder;
use crate::syntax::ast;
use crate::type_name;

#[derive(Default)]
pub(crate) struct Modifiers {
    /// By the addresses of the nodes. Binding a node overwrites whatever another left at its address.
    of_nodes: HashMap<*const ast::Expr, Modifier>,
    folded_of_nodes: HashMap<*const ast::Expr, Modifier>,
    /// Each with whether an outer query sees it too, as it does if PostgreSQL merges the two.
    folded_of_columns: HashMap<ColumnId, (Modifier, bool)>,
    /// That of the first output of the subquery that was bound last.
    pub of_subquery: Option<Modifier>,
    folded_of_subquery: Option<Modifier>,
    /// That of the field that was last taken from a row.
    pub of_field: Option<Modifier>,
}

impl Modifiers {
    pub fn set_folded(&mut self, column: Column, folded: Option<Modifier>, is_merged: bool) {
        match folded {
            Some(folded) => self.folded_of_columns.insert(column.id, (folded, is_merged)),
            None => self.folded_of_columns.remove(&column.id),
        };
    }

    pub fn note_subquery(&mut self, first: Option<Column>) {
        self.folded_of_subquery = first.and_then(|column| Some(self.folded_of_columns.get(&column.id)?.0));
    }

    /// What an outer query sees of the column's.
    pub fn folded(&self, column: Column) -> Option<Modifier> {
        self.folded_of_columns.get(&column.id).filter(|(_, is_merged)| *is_merged).map(|(folded, _)| *folded)
    }
}

/// Where several values meet, a modifier is kept only if all have the same.
pub(crate) fn agreed(modifiers: impl IntoIterator<Item = Option<Modifier>>) -> Option<Modifier> {
    modifiers.into_iter().all_equal_value().ok().flatten()
}

/// The modifier for a value of this type. An array has that of its elements.
fn fitted((ty, digits): Modifier, value: Type) -> Option<Modifier> {
    let forms = [Some(ty), ty.element(), ty.array().filter(|_| digits.is_none())];
    let ty = forms.into_iter().flatten().find(|form| form.oid() == value.oid())?;
    (ty != ty.unconstrained() || digits.is_some()).then_some((ty, digits))
}

/// Built-in functions of which PostgreSQL takes every form for immutable.
const IMMUTABLE_FUNCTIONS: &[&str] = &[
    "abs",
    "ascii",
    "btrim",
    "ceil",
    "ceiling",
    "char_length",
    "chr",
    "floor",
    "initcap",
    "left",
    "lower",
    "lpad",
    "ltrim",
    "md5",
    "mod",
    "octet_length",
    "repeat",
    "replace",
    "reverse",
    "right",
    "round",
    "rpad",
    "rtrim",
    "sign",
    "split_part",
    "starts_with",
    "strpos",
    "substr",
    "translate",
    "trunc",
    "upper",
];

impl Binder<'_> {
    /// Call once a node and its operands have been bound.
    pub fn note_modifier(&mut self, node: &ast::Expr, value: &Expr) {
        match self.derive_modifier(node, value, Self::modifier_of).and_then(|modifier| fitted(modifier, value.ty())) {
            Some(modifier) => self.modifiers.of_nodes.insert(node, modifier),
            None => self.modifiers.of_nodes.remove(&from_ref(node)),
        };
        match self.derive_folded_modifier(node, value).and_then(|modifier| fitted(modifier, value.ty())) {
            Some(modifier) => self.modifiers.folded_of_nodes.insert(node, modifier),
            None => self.modifiers.folded_of_nodes.remove(&from_ref(node)),
        };
    }

    pub fn folded_modifier_of(&self, node: &ast::Expr) -> Option<Modifier> {
        self.modifiers.folded_of_nodes.get(&from_ref(node)).copied().or_else(|| self.modifier_of(node))
    }

    /// Gives a statement's outputs their folded modifiers.
    pub fn fold_modifiers(&mut self, outputs: &[(String, Expr)]) {
        for column in outputs.iter().filter_map(|(_, output)| output.as_column()) {
            if let Some((folded, _)) = self.modifiers.folded_of_columns.get(&column.id) {
                self.columns.set_modifier(column, Some(*folded));
            }
        }
    }

    fn derive_folded_modifier(&self, node: &ast::Expr, value: &Expr) -> Option<Modifier> {
        let mut live = Vec::new();
        match (node, value) {
            (ast::Expr::Column(_), Expr::Column(column)) => return self.modifiers.folded(*column),
            (ast::Expr::Case { operand, branches, otherwise }, Expr::Case { branches: bound, .. })
                if branches.len() == bound.len() =>
            {
                let mut last = otherwise.as_deref();
                // Most have no modifier to gain, and their conditions need not be computed.
                branches.iter().map(|(_, then)| then).chain(last).find_map(|it| self.folded_modifier_of(it))?;
                for ((when, then), (condition, _)) in branches.iter().zip(bound) {
                    match self
                        .folded(when, condition)
                        .filter(|_| operand.as_deref().is_none_or(|it| self.is_immutable(it)))
                    {
                        None => live.push(then),
                        Some(Value::Bool(true)) => {
                            last = Some(then);
                            break;
                        }
                        Some(_) => {}
                    }
                }
                live.push(last?);
            }
            (ast::Expr::Call(call), Expr::Coalesce(bound))
                if call.name == "coalesce" && call.args.len() == bound.len() =>
            {
                call.args.iter().find_map(|it| self.folded_modifier_of(it))?;
                for (arg, bound) in call.args.iter().zip(bound) {
                    let constant = self.folded(arg, bound);
                    live.extend((constant != Some(Value::Null)).then_some(arg));
                    if constant.is_some_and(|constant| !constant.is_null()) {
                        break;
                    }
                }
            }
            (ast::Expr::Subquery(_) | ast::Expr::ArraySubquery(_), _) => return self.modifiers.folded_of_subquery,
            _ => return self.derive_modifier(node, value, Self::folded_modifier_of),
        }
        agreed(live.into_iter().map(|branch| self.folded_modifier_of(branch)))
    }

    /// A call may be bound to a constant that PostgreSQL does not fold, as `current_user` is. A modifier that is wrongly
    /// kept would round later rows, so only the calls that are known to be immutable are trusted.
    fn is_immutable(&self, node: &ast::Expr) -> bool {
        use ast::Expr as Node;
        let holds = |operand: &Node| self.is_immutable(operand);
        let is_quoted = |operand: &Node| matches!(operand, Node::Literal(ast::Literal::Text(_)));
        match node {
            Node::Literal(_) | Node::Parameter(_) | Node::Column(_) => true,
            // These may call a type's input or output function, which can depend on the session, as a date's does.
            Node::Cast(operand, _) => matches!(**operand, Node::Literal(_)),
            Node::Infix(left, operator, right) if operator == "||" => is_quoted(left) && is_quoted(right),
            Node::Prefix(_, operand) | Node::Not(operand) => holds(operand),
            Node::IsNull { operand, .. } | Node::IsTruth { operand, .. } => holds(operand),
            Node::Infix(left, _, right) | Node::IsDistinct { left, right, .. } => holds(left) && holds(right),
            Node::And(operands) | Node::Or(operands) => operands.iter().all(holds),
            Node::Between { value, low, high, .. } => holds(value) && holds(low) && holds(high),
            Node::InList { value, items, .. } => holds(value) && items.iter().all(holds),
            Node::Call(call) => {
                let is_known = match (&*call.name, call.args.len()) {
                    ("coalesce" | "nullif" | "greatest" | "least", _) | ("length", 1) => true,
                    (name, _) => IMMUTABLE_FUNCTIONS.contains(&name),
                };
                is_known
                    && self.candidate_routines(&call.name).is_ok_and(|routines| routines.is_empty())
                    && call.args.iter().all(holds)
            }
            _ => false,
        }
    }

    /// The constant that PostgreSQL's planner would make of it, which it does not where the session or the clock matters.
    fn folded(&self, node: &ast::Expr, value: &Expr) -> Option<Value> {
        let mut is_immutable = self.is_immutable(node) && !value.is_volatile();
        value.visit(&mut |part| {
            is_immutable &= match part {
                Expr::SystemFunctionCall { .. } | Expr::Parameter(..) => false,
                Expr::Literal(..) | Expr::Column(_) => true,
                _ => part.children().iter().all(|operand| operand.ty() != Type::TimestampTz),
            };
        });
        match is_immutable.then(|| expr::simplify(value.clone(), self.environment.context()))? {
            Expr::Literal(constant, _) => Some(constant),
            _ => None,
        }
    }

    pub fn modifier_of(&self, node: &ast::Expr) -> Option<Modifier> {
        self.modifiers.of_nodes.get(&from_ref(node)).copied()
    }

    pub fn modifier_of_column(&self, value: &Expr) -> Option<Modifier> {
        self.columns.modifier(value.as_column()?)
    }

    /// That of a field of a relation's row.
    pub fn modifier_of_field(&self, row: &Expr, name: &str) -> Option<Modifier> {
        let relation = self.catalog.get(self.shape_of(row.ty())?.relation?)?;
        relation.columns().iter().find(|column| column.name == name).map(|column| (column.ty, column.second_digits))
    }

    /// That of a variable, or of the field at a position of a record.
    pub fn modifier_of_variable(&self, variable: usize, field: usize) -> Option<Modifier> {
        self.calls.variables.list[variable].types.get(field).map(|declared| (declared.ty, declared.second_digits))
    }

    fn derive_modifier(
        &self,
        node: &ast::Expr,
        value: &Expr,
        of_operand: fn(&Self, &ast::Expr) -> Option<Modifier>,
    ) -> Option<Modifier> {
        use ast::Expr as Node;
        let of = |operand| of_operand(self, operand);
        match node {
            Node::Column(_) if value.as_column().is_some() => self.modifier_of_column(value),
            Node::Column(name) => {
                let variables = &self.calls.variables;
                let (variable, rest) = variables.find(name)?;
                let field = rest.first().map_or(Some(0), |field| variables.field_position(variable, field).ok())?;
                self.modifier_of_variable(variable, field)
            }
            Node::Cast(_, written) if !written.modifiers.is_empty() => {
                type_name::resolve(written).ok().map(|named| (named.ty, named.second_digits))
            }
            Node::Collate(operand, _) => of(operand),
            Node::Case { branches, otherwise, .. } => {
                agreed(branches.iter().map(|(_, result)| result).chain([otherwise.as_deref()?]).map(of))
            }
            Node::Subquery(_) | Node::ArraySubquery(_) => self.modifiers.of_subquery,
            Node::Array(items) => agreed(items.iter().map(of)),
            Node::Access(_, path) if path.iter().any(|step| matches!(step, ast::Access::Field(_))) => {
                self.modifiers.of_field
            }
            Node::Access(array, _) => of(array),
            Node::Call(call) => match (call.name.as_str(), call.args.as_slice()) {
                ("coalesce" | "greatest" | "least", args) => agreed(args.iter().map(of)),
                ("nullif", [first, _]) => of(first),
                (
                    "current_timestamp" | "localtimestamp" | "localtime",
                    [Node::Literal(ast::Literal::Number(digits))],
                ) => Some((value.ty(), digits.parse().ok().and_then(type_name::second_digits))),
                _ => None,
            },
            _ => None,
        }
    }
}
