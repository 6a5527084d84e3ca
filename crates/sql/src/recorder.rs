//! What the binder notes about a syntax tree that is to be stored. [`crate::stored`] takes the notes and reads them.

use std::collections::{BTreeSet, HashMap};

use expr::{Column, ColumnId, Expr};
use itertools::Itertools;
use model::{ObjectId, Result, SqlError, Type, Value};

use crate::node_id::NodeId;
use crate::scope::{Field, Source};
use crate::syntax::ast;

#[derive(Default)]
pub(crate) struct Recorded {
    /// The tree was read from a stored check, and so names functions as stored text does.
    pub is_of_stored_text: bool,
    pub columns: HashMap<NodeId, Column>,
    /// The columns that each `*` stands for.
    pub stars: HashMap<NodeId, Vec<Field>>,
    /// The references to whole rows, with what each stands for.
    pub whole_rows: HashMap<NodeId, Source>,
    /// The names of the fields that each `(value).*` stands for.
    pub expansions: HashMap<NodeId, Vec<String>>,
    /// The relation whose row type each `.field` or `.*` is applied to, if there is one.
    pub row_types: HashMap<NodeId, ObjectId>,
    /// The columns that a grouping may show because it is by a table's primary key, with that table.
    pub determined: HashMap<ColumnId, ObjectId>,
    /// The tables of those that are shown.
    pub keyed_tables: BTreeSet<ObjectId>,
    /// The names that stand for an output, with all the outputs of its query and its position.
    pub aliases: HashMap<NodeId, (std::sync::Arc<Vec<crate::ast::Output>>, usize)>,
    /// The positions of the outputs that each GROUP BY ALL stands for.
    pub all_keys: HashMap<NodeId, Vec<usize>>,
    pub labels: HashMap<NodeId, String>,
    /// The items of ORDER BY, DISTINCT ON and GROUP BY that mean an output, with its position.
    pub outputs: HashMap<NodeId, usize>,
    /// Each copy of a grouping key that holds a subquery, with the first of them.
    pub shared_keys: HashMap<NodeId, NodeId>,
    /// The subquery that each column stands for, and whether it is under ALL, whose value is the column's negation.
    pub subqueries: HashMap<ColumnId, (NodeId, bool)>,
    /// The types of rows whose fields go by aliases, which a rename of a column leaves alone.
    pub aliased_rows: Vec<model::Type>,
    /// Each FROM item, before its alias is applied.
    pub sources: HashMap<NodeId, Source>,
    pub usings: HashMap<NodeId, Using>,
    /// The names that the OVER clauses of each SELECT use.
    pub used_windows: HashMap<NodeId, Vec<String>>,
    /// The function that each call means, and the type to cast each argument to.
    pub routines: HashMap<NodeId, (ObjectId, Vec<Option<Type>>)>,
    /// The domain or enum that each name in a cast means.
    pub types: HashMap<String, ObjectId>,
    pub constants: HashMap<NodeId, (Value, Type)>,
    /// The literals that the expression around them may yet give a type.
    pub untyped: Vec<Untyped>,
    /// The literals whose casts are in the plan of their query rather than in the expression around them.
    pub in_plan: Vec<Untyped>,
    pub readings: Vec<Reading>,
}

/// What USING or NATURAL stands for.
pub(crate) struct Using {
    pub equal: Vec<(Column, Column)>,
    /// The merged columns that are not simply one side's.
    pub computed: Vec<(Column, Expr)>,
}

pub(crate) struct Untyped {
    pub node: NodeId,
    pub text: String,
    /// Its position, if it is a whole value in a row of VALUES or a whole output. Each column has a type of its own.
    pub column: Option<usize>,
    /// Whether it is a whole output of the query that is being bound, which gives it no type but text.
    pub is_output: bool,
    /// Whether it only counts one more use of a literal that has an entry of its own.
    pub is_copy: bool,
}

/// A text with its column, as in [`Untyped`], and the value and type that it was read as.
pub(crate) type Reading = ((String, Option<usize>), (Value, Type));

/// How much had been noted when a construct began to be bound.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    pub untyped: usize,
    pub in_plan: usize,
    pub readings: usize,
}

/// The text, if this is a quoted literal that has no type yet.
pub(crate) fn untyped_text(expr: &Expr) -> Option<&str> {
    if let Expr::Literal(Value::Text(text), Type::Unknown) = expr { Some(text) } else { None }
}

/// COLLATE leaves a literal untyped.
pub(crate) fn without_collation(mut node: &ast::Expr) -> &ast::Expr {
    while let ast::ExprKind::Collate(operand, _) = &node.kind {
        node = operand;
    }
    node
}

impl Untyped {
    pub fn of(node: &ast::Expr) -> Option<Self> {
        let ast::ExprKind::Literal(ast::Literal::Text(text)) = &node.kind else { return None };
        Some(Self { node: node.id(), text: text.clone(), column: None, is_output: false, is_copy: false })
    }

    fn key(&self) -> (String, Option<usize>) {
        (self.text.clone(), self.column)
    }
}

impl Recorded {
    /// Gives the readings since `first` to these literals, and returns the literals that got none.
    pub fn settle(&mut self, literals: Vec<Untyped>, first: usize) -> Result<Vec<Untyped>> {
        let readings = self.readings.split_off(first).into_iter().into_group_map();
        let (read, others): (Vec<_>, Vec<_>) = literals.into_iter().partition(|it| readings.contains_key(&it.key()));
        for (key, nodes) in read.into_iter().map(|literal| (literal.key(), literal.node)).into_group_map() {
            let readings = &readings[&key];
            if readings.len() < nodes.len() || !readings.iter().all_equal() {
                let (text, _) = key;
                let feature = format!("storing an expression that reads the literal '{text}' as more than one type");
                return Err(SqlError::unsupported(feature).hint("Cast each use of the literal to its type."));
            }
            self.constants.extend(nodes.into_iter().map(|node| (node, readings[0].clone())));
        }
        Ok(others)
    }

    /// The entry of a node that has just been bound, if it is an untyped literal.
    fn just_bound(&mut self, node: &ast::Expr) -> Option<&mut Untyped> {
        self.untyped.last_mut().filter(|literal| literal.node == without_collation(node).id())
    }
}

/// Takes notes while a view, default or check is being defined. At any other time it does nothing.
#[derive(Default)]
pub(crate) struct Recorder(Option<Box<Recorded>>);

impl Recorder {
    /// Begins to take notes, or goes on with those that [`Self::stop`] gave.
    pub fn start(&mut self, recorded: Box<Recorded>) {
        self.0 = Some(recorded);
    }

    pub fn stop(&mut self) -> Option<Box<Recorded>> {
        self.0.take()
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the text that is being defined is the statement's own, and not read from the catalog.
    pub fn is_of_new_text(&self) -> bool {
        self.0.as_ref().is_some_and(|recorded| !recorded.is_of_stored_text)
    }

    /// The notes so far. It must be on.
    pub fn recorded(&mut self) -> &mut Recorded {
        self.0.as_mut().expect("a definition is being bound")
    }

    pub fn recorded_if_on(&mut self) -> Option<&mut Recorded> {
        self.0.as_deref_mut()
    }

    pub fn note(&mut self, note: impl FnOnce(&mut Recorded)) {
        if let Some(recorded) = &mut self.0 {
            note(recorded);
        }
    }

    pub fn note_star(&mut self, star: &ast::Expr, fields: &[Field]) {
        self.note(|recorded| drop(recorded.stars.insert(star.id(), fields.to_vec())));
    }

    pub fn note_expansion(&mut self, node: &ast::Expr, fields: &[(String, Expr)]) {
        let names = || fields.iter().map(|(name, _)| name.clone()).collect();
        self.note(|recorded| drop(recorded.expansions.insert(node.id(), names())));
    }

    pub fn note_aliased_row(&mut self, ty: model::Type) {
        self.note(|recorded| recorded.aliased_rows.push(ty));
    }

    /// Notes that a definition shows a column, which may be one that only a primary key allows beside a grouping.
    pub fn note_shown(&mut self, value: &Expr) {
        self.note(|recorded| {
            let table = value.as_column().and_then(|column| recorded.determined.get(&column.id));
            recorded.keyed_tables.extend(table);
        });
    }

    pub fn note_label(&mut self, output: &ast::Expr, position: usize, label: &str) {
        let Some(recorded) = &mut self.0 else { return };
        recorded.labels.insert(output.id(), label.to_owned());
        if let Some(literal) = recorded.just_bound(output) {
            literal.column = Some(position);
            literal.is_output = true;
        }
    }

    /// Notes where a value stands in its row of VALUES.
    pub fn note_position(&mut self, value: &ast::Expr, position: usize) {
        if let Some(literal) = self.0.as_mut().and_then(|recorded| recorded.just_bound(value)) {
            literal.column = Some(position);
        }
    }

    pub fn note_output(&mut self, item: &ast::Expr, position: usize) {
        self.note(|recorded| recorded.outputs.extend([(item.id(), position)]));
    }

    pub fn note_subquery(&mut self, node: &ast::Expr, value: &Expr) {
        let is_all = match &node.kind {
            ast::ExprKind::Subquery(_) | ast::ExprKind::ArraySubquery(_) | ast::ExprKind::Exists(_) => false,
            ast::ExprKind::Quantified { set: ast::QuantifiedSet::Query(_), all, .. } => *all,
            _ => return,
        };
        self.note(|recorded| {
            recorded.subqueries.extend(value.columns().into_iter().map(|id| (id, (node.id(), is_all))))
        });
    }

    /// Has the subqueries of these columns written alike, since PostgreSQL tells them apart by their aliases.
    pub fn note_equal_subqueries(&mut self, columns: [&Expr; 2]) {
        self.note(|recorded| {
            let nodes = columns.map(|column| recorded.subqueries.get(&column.as_column()?.id).copied());
            let [Some((copy, is_all)), Some((key, is_key_all))] = nodes else { return };
            if is_all == is_key_all {
                let [copy, key] = [copy, key].map(|node| *recorded.shared_keys.entry(node).or_insert(node));
                recorded.shared_keys.values_mut().filter(|first| **first == copy).for_each(|first| *first = key);
            }
        });
    }

    pub fn note_shared_key(&mut self, copy: &ast::Expr, first: NodeId) {
        self.note(|recorded| recorded.shared_keys.extend([(copy.id(), first)]));
    }

    pub fn mark(&self) -> Mark {
        self.0.as_ref().map_or_else(Mark::default, |recorded| Mark {
            untyped: recorded.untyped.len(),
            in_plan: recorded.in_plan.len(),
            readings: recorded.readings.len(),
        })
    }

    /// Notes that an operand is used once more. If it is an untyped literal, each use may give it another type.
    pub fn note_copy(&mut self, operand: &Expr) {
        let (Some(recorded), Some(text)) = (&mut self.0, untyped_text(operand)) else { return };
        if let Some(&Untyped { node, .. }) = recorded.untyped.iter().rfind(|literal| literal.text == text) {
            recorded.untyped.push(Untyped {
                node,
                text: text.to_owned(),
                column: None,
                is_output: false,
                is_copy: true,
            });
        }
    }

    /// Takes back one use of each operand: only its copies are given a type.
    pub fn note_unused<'e>(&mut self, operands: impl IntoIterator<Item = &'e Expr>) {
        let Some(recorded) = &mut self.0 else { return };
        for text in operands.into_iter().filter_map(untyped_text) {
            if let Some(copy) = recorded.untyped.iter().rposition(|literal| literal.is_copy && literal.text == text) {
                recorded.untyped.remove(copy);
            }
        }
    }

    pub fn note_using(&mut self, join: &ast::Join, equal: &[(Column, Column)], computed: &[(Column, Expr)]) {
        let using = || Using { equal: equal.to_vec(), computed: computed.to_vec() };
        self.note(|recorded| drop(recorded.usings.insert(join.id(), using())));
    }
}
