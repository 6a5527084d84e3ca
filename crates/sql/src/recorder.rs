//! What the binder notes about a syntax tree that is to be stored. [`crate::stored`] takes the notes and reads them.

use std::collections::{BTreeSet, HashMap};

use expr::{Column, ColumnId, Expr};
use model::{ObjectId, Type, Value};

use crate::node_id::NodeId;
use crate::scope::{Field, Source};

#[derive(Default)]
pub(crate) struct Recorder {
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
