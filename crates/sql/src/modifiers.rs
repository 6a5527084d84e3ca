//! Type modifiers: the precision, scale, length or domain that PostgreSQL says a value has.
//!
//! CREATE TABLE AS gives its columns these, and PL/pgSQL the fields of a record. A bound expression cannot tell: a cast
//! that changes nothing binds to its operand, and a sum has a scale that nobody declared. So a modifier is worked out from
//! the syntax, as each node is bound, and a query leaves those of its outputs with its columns.
//!
//! PostgreSQL fills a new table from a plan, in which constants have been folded. So there a CASE or COALESCE has the
//! modifier of the branches that are left. That is the *folded* modifier, and a view or a UNION does not see it.
//! The constants of a subquery in FROM count too, if PostgreSQL surely merges it. A modifier too many would round later
//! rows, so in doubt they do not.

use std::collections::{HashMap, HashSet};

use expr::{Column, ColumnId, Expr};
use itertools::Itertools;
use model::{ObjectId, Type, Value};
use plan::Modifier;

use crate::binder::Binder;
use crate::node_id::NodeId;
use crate::scope::Field;
use crate::syntax::ast;
use crate::{DeclaredType, type_name};

#[derive(Default)]
pub(crate) struct Modifiers {
    /// Binding a node again overwrites its entry.
    of_nodes: HashMap<NodeId, Modifier>,
    folded_of_nodes: HashMap<NodeId, Modifier>,
    /// Each with whether an outer query sees it too, as it does if PostgreSQL merges the two.
    folded_of_columns: HashMap<ColumnId, (Modifier, bool)>,
    /// For each call of a user's function, the domain that it returns.
    pub domains_of_calls: HashMap<NodeId, ObjectId>,
    /// For each output of the SELECT or VALUES that was bound last, the constant that merging puts in its place.
    pub constant_outputs: Vec<Option<Value>>,
    /// That of the first output of the subquery that was bound last.
    pub of_subquery: Option<Modifier>,
    folded_of_subquery: Option<Modifier>,
    /// That of the field that was last taken from a row.
    pub of_field: Option<Modifier>,
    /// How many values so far PostgreSQL would not fold, though they may have been bound to constants, as `current_user` is.
    pub stable_values: usize,
    /// The nodes that hold such a value.
    stable_nodes: HashSet<NodeId>,
    /// Set for a query whose folded modifiers become those of a table.
    pub make_a_table: bool,
    /// Whether a cast that counts as immutable follows a setting all the same, as a float's text may.
    pub follows_settings: bool,
    /// Set within a CASE or COALESCE, the only places where folding changes a modifier.
    pub is_in_choice: bool,
}

impl Modifiers {
    pub fn of_node(&self, node: &ast::Expr) -> Option<Modifier> {
        self.of_nodes.get(&node.id()).copied()
    }

    pub fn folded_of_node(&self, node: &ast::Expr) -> Option<Modifier> {
        self.folded_of_nodes.get(&node.id()).copied().or_else(|| self.of_node(node))
    }

    fn has_stable_value(&self, node: &ast::Expr) -> bool {
        self.stable_nodes.contains(&node.id())
    }

    /// A cast of a constant is made as it is bound.
    pub fn note_cast(&mut self, from: Type, to: Type) {
        self.stable_values += usize::from(!expr::is_immutable_cast(from, to));
        self.follows_settings |= to.is_string() && matches!(from, Type::Float4 | Type::Float8);
    }

    /// Some functions cast their arguments to text.
    pub fn note_call(&mut self, name: &str, args: &[Expr]) {
        let joins_texts = name == "||" && args.iter().all(|arg| arg.ty().element().is_none());
        if joins_texts || matches!(name, "quote_literal" | "quote_nullable") {
            args.iter().for_each(|arg| self.note_cast(arg.ty(), Type::Text));
        }
    }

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

pub(crate) fn is_choice(node: &ast::Expr) -> bool {
    matches!(&node.kind, ast::ExprKind::Case { .. })
        || matches!(&node.kind, ast::ExprKind::Call(call) if call.name == "coalesce")
}

/// The modifier for a value of this type. An array has that of its elements.
fn fitted(modifier: Modifier, value: Type) -> Option<Modifier> {
    let own = modifier.ty;
    let forms = [Some(own), own.element(), own.array().filter(|_| modifier.second_digits.is_none())];
    let ty = forms.into_iter().flatten().find(|form| form.oid() == value.oid())?;
    Some(Modifier { ty, domain: modifier.domain.filter(|_| ty == own), ..modifier }).filter(Modifier::is_limit)
}

fn without_domain(modifier: Modifier) -> Modifier {
    Modifier { domain: None, ..modifier }
}

/// The operands of an AND or an OR, with those in parentheses that have the same operator.
fn flattened<'e>(node: &ast::Expr, operands: &'e [ast::Expr]) -> Vec<&'e ast::Expr> {
    let own = |operand: &'e ast::Expr| match (&node.kind, &operand.kind) {
        (ast::ExprKind::And(_), ast::ExprKind::And(inner)) | (ast::ExprKind::Or(_), ast::ExprKind::Or(inner)) => {
            flattened(node, inner)
        }
        _ => vec![operand],
    };
    operands.iter().flat_map(own).collect()
}

impl Binder<'_> {
    /// Call once a node and its operands have been bound, with the count of stable values from before that.
    pub fn note_modifier(&mut self, node: &ast::Expr, value: &Expr, earlier_stable_values: usize) {
        let is_stable = self.modifiers.stable_values > earlier_stable_values;
        if is_stable && (matches!(value, Expr::Literal(..)) || value.ty() == Type::Bool && value.columns().is_empty()) {
            self.columns.stable_values.insert(value.clone());
        }
        match is_stable {
            true => self.modifiers.stable_nodes.insert(node.id()),
            false => self.modifiers.stable_nodes.remove(&node.id()),
        };
        match self.derive_modifier(node, value, Modifiers::of_node).and_then(|modifier| fitted(modifier, value.ty())) {
            Some(modifier) => self.modifiers.of_nodes.insert(node.id(), modifier),
            None => self.modifiers.of_nodes.remove(&node.id()),
        };
        match self.derive_folded_modifier(node, value).and_then(|modifier| fitted(modifier, value.ty())) {
            Some(modifier) => self.modifiers.folded_of_nodes.insert(node.id(), modifier),
            None => self.modifiers.folded_of_nodes.remove(&node.id()),
        };
    }

    /// It grows with each user's function and each stable value, which may be bound to a constant that PostgreSQL lacks.
    pub fn doubtful_values(&self) -> usize {
        self.relied_on.len() + self.modifiers.stable_values
    }

    /// The constants among outputs that were bound since there were so many doubtful values.
    /// PostgreSQL does not merge a subquery that has a volatile output, and some functions are volatile only there.
    pub fn constants_among<'e>(
        &self,
        outputs: impl Iterator<Item = &'e Expr> + Clone,
        doubtful_values: usize,
    ) -> Vec<Option<Value>> {
        if !self.modifiers.make_a_table
            || self.doubtful_values() > doubtful_values
            || outputs
                .clone()
                .any(|output| !output.is_immutable() || self.deferred.waits_for(output, |it| !it.is_immutable()))
        {
            return Vec::new();
        }
        // PostgreSQL does not fold the test of a row for NULL.
        outputs.map(|output| self.simplified(output).filter(|_| !matches!(output.ty(), Type::Record(_)))).collect()
    }

    /// Call when a subquery in FROM has been bound.
    pub fn note_constants(&mut self, query: &ast::Query, fields: &[Field]) {
        let constants = std::mem::take(&mut self.modifiers.constant_outputs);
        let is_plain = matches!(query.body, ast::Body::Select(_) | ast::Body::Values(_));
        if is_plain && query.with.is_none() && query.ordering.is_empty() {
            let known = fields.iter().zip(constants).filter_map(|(field, value)| Some((field.column.id, value?)));
            self.level().constants.extend(known);
        }
    }

    /// PostgreSQL folds a row of constants to one value, and then not its test for NULL.
    pub fn note_tested_row(&mut self, fields: &[Expr]) {
        let is_constant = self.modifiers.make_a_table && fields.iter().all(|field| self.simplified(field).is_some());
        self.modifiers.stable_values += usize::from(is_constant);
    }

    pub fn simplified(&self, value: &Expr) -> Option<Value> {
        let mut value = value.clone();
        value.replace(&mut |part| {
            let column = part.as_column()?;
            Some(Expr::Literal(self.levels.last()?.constants.get(&column.id)?.clone(), column.ty))
        });
        let simple = expr::simplify(value, self.environment.context());
        if let Expr::Literal(constant, _) = simple { Some(constant) } else { None }
    }

    /// Gives a statement's outputs their folded modifiers.
    pub fn fold_modifiers(&mut self, outputs: impl IntoIterator<Item = Column>) {
        for column in outputs {
            if let Some((folded, _)) = self.modifiers.folded_of_columns.get(&column.id) {
                self.columns.set_modifier(column, Some(*folded));
            }
        }
    }

    fn derive_folded_modifier(&self, node: &ast::Expr, value: &Expr) -> Option<Modifier> {
        let mut live = Vec::new();
        match (&node.kind, value) {
            (ast::ExprKind::Column(_), Expr::Column(column)) => return self.modifiers.folded(*column),
            (ast::ExprKind::Case { operand, branches, otherwise }, Expr::Case { branches: bound, .. })
                if branches.len() == bound.len() =>
            {
                let mut last = otherwise.as_deref();
                // Most have no modifier to gain, and their conditions need not be computed.
                branches.iter().map(|(_, then)| then).chain(last).find_map(|it| self.modifiers.folded_of_node(it))?;
                for ((when, then), (condition, _)) in branches.iter().zip(bound) {
                    match self
                        .folded(when, condition)
                        .filter(|_| operand.as_deref().is_none_or(|it| !self.modifiers.has_stable_value(it)))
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
            (ast::ExprKind::Call(call), Expr::Coalesce(bound))
                if call.name == "coalesce" && call.args.len() == bound.len() =>
            {
                call.args.iter().find_map(|it| self.modifiers.folded_of_node(it))?;
                for (arg, bound) in call.args.iter().zip(bound) {
                    let constant = self.folded(arg, bound);
                    live.extend((constant != Some(Value::Null)).then_some(arg));
                    if constant.is_some_and(|constant| !constant.is_null()) {
                        break;
                    }
                }
            }
            (ast::ExprKind::Subquery(_) | ast::ExprKind::ArraySubquery(_), _) => {
                return self.modifiers.folded_of_subquery;
            }
            _ => return self.derive_modifier(node, value, Modifiers::folded_of_node),
        }
        agreed(live.into_iter().map(|branch| self.modifiers.folded_of_node(branch)))
    }

    /// The constant that PostgreSQL's planner would make of it, which it does not where the session or the clock matters.
    fn folded(&self, node: &ast::Expr, value: &Expr) -> Option<Value> {
        if value.is_immutable() && !self.modifiers.has_stable_value(node) {
            return self.simplified(value);
        }
        // One operand can decide, whatever the others are.
        let decisive = Value::Bool(matches!(&node.kind, ast::ExprKind::Or(_)));
        match (&node.kind, value) {
            (ast::ExprKind::And(operands), Expr::And(parts)) | (ast::ExprKind::Or(operands), Expr::Or(parts)) => {
                let mut constants = flattened(node, operands).into_iter().zip(parts).map(|it| self.folded(it.0, it.1));
                constants.find(|constant| constant.as_ref() == Some(&decisive))?
            }
            (ast::ExprKind::Not(operand), Expr::Not(part)) => match self.folded(operand, part)? {
                Value::Bool(holds) => Some(Value::Bool(!holds)),
                null => Some(null),
            },
            _ => None,
        }
    }

    pub fn modifier_of_column(&self, value: &Expr) -> Option<Modifier> {
        self.columns.modifier(value.as_column()?)
    }

    pub fn modifier_of_domain(&self, domain: Option<ObjectId>) -> Option<Modifier> {
        let (_, own) = self.catalog.domains(domain).next()?;
        Some(Modifier { domain, ..Modifier::of_stored(&own.value) })
    }

    /// That of a field of a relation's row.
    pub fn modifier_of_field(&self, row: &Expr, name: &str) -> Option<Modifier> {
        let relation = self.catalog.get(self.shapes.shape_of(row.ty())?.relation?)?;
        relation.columns().iter().find(|column| column.name == name).map(Modifier::of_stored)
    }

    /// That of a variable, or of the field at a position of a record.
    pub fn modifier_of_variable(&self, variable: usize, field: usize) -> Option<Modifier> {
        let DeclaredType { ty, second_digits, domain, .. } = *self.calls.variables.list[variable].types.get(field)?;
        Some(Modifier { ty, second_digits, domain })
    }

    fn derive_modifier(
        &self,
        node: &ast::Expr,
        value: &Expr,
        of_operand: fn(&Modifiers, &ast::Expr) -> Option<Modifier>,
    ) -> Option<Modifier> {
        use ast::ExprKind as Node;
        let of = |operand| of_operand(&self.modifiers, operand);
        match &node.kind {
            Node::Column(_) if value.as_column().is_some() => self.modifier_of_column(value),
            Node::Column(name) => {
                let variables = &self.calls.variables;
                let (variable, rest) = variables.find(name)?;
                let field = rest.first().map_or(Some(0), |field| variables.field_position(variable, field).ok())?;
                self.modifier_of_variable(variable, field)
            }
            Node::Cast(_, written) if !written.modifiers.is_empty() => {
                type_name::resolve(written).ok().map(|named| Modifier::plain(named.ty, named.second_digits))
            }
            Node::Cast(_, written) if self.catalog.enums().is_some() => {
                self.modifier_of_domain(self.named_type(written).ok()?.domain)
            }
            Node::Parameter(number) => self.modifier_of_domain(self.domain_of_parameter(*number)),
            Node::Call(call) if let Some(domain) = self.modifiers.domains_of_calls.get(&call.id()) => {
                self.modifier_of_domain(Some(*domain))
            }
            Node::Collate(operand, _) => of(operand),
            Node::Case { branches, otherwise, .. } => {
                agreed(branches.iter().map(|(_, result)| result).chain([otherwise.as_deref()?]).map(of))
            }
            Node::Subquery(_) | Node::ArraySubquery(_) => self.modifiers.of_subquery,
            Node::Array(items) => agreed(items.iter().map(of)),
            Node::Access(_, path) if path.iter().any(|step| matches!(step, ast::Access::Field(..))) => {
                self.modifiers.of_field
            }
            Node::Access(array, _) => of(array).map(without_domain),
            Node::Call(call) => match (call.name.as_str(), call.args.as_slice()) {
                ("coalesce" | "greatest" | "least", args) => agreed(args.iter().map(of)),
                ("nullif", [first, _]) => of(first).map(without_domain),
                (
                    "current_timestamp" | "localtimestamp" | "localtime",
                    [ast::Expr { kind: Node::Literal(ast::Literal::Number(digits)), .. }],
                ) => Some(Modifier::plain(value.ty(), digits.parse().ok().map(type_name::second_digits))),
                _ => None,
            },
            _ => None,
        }
    }
}
