//! Which column a name means.
//!
//! Each query being bound has a [`Level`], which lists the FROM items visible at the moment. A name is sought in the
//! innermost level first. A column found further out makes the inner query correlated, and that needs no marking:
//! its plan just uses a column that it does not make.

use std::collections::{BTreeSet, HashMap};

use expr::{Aggregate, Column, ColumnId, Expr};
use model::catalog::Table;
use model::{ObjectId, Position, Result, SqlError, SqlState};
use plan::Window;
use plan::logical::CteId;

use crate::binder::Binder;
use crate::mentions::MentionLog;
use crate::node_id::NodeId;
use crate::set_functions::Set;
use crate::syntax::{Name, ast};

#[derive(Clone)]
pub(crate) struct Field {
    pub name: String,
    pub column: Column,
}

/// A FROM item.
#[derive(Clone, Default)]
pub(crate) struct Source {
    /// What may qualify its columns: its alias, or its schema and name. A join has none unless it is given one.
    pub name: Name,
    pub fields: Vec<Field>,
    /// Found by name, but not by `*`.
    pub hidden: Vec<Field>,
    /// Set under a join with USING, which offers the columns itself.
    pub needs_qualifier: bool,
    /// Set while the FROM items that may not refer to it are bound: it is being changed, or is left of a RIGHT or FULL JOIN.
    pub is_off_limits: bool,
    pub row: WholeRow,
    /// How many outer joins of its FROM may put NULLs in the place of its rows.
    pub outer_joins: usize,
}

/// What the name of a FROM item means as a value.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum WholeRow {
    /// A record of its fields.
    #[default]
    Anonymous,
    /// The same, but of the relation's own type.
    OfRelation(ObjectId),
    /// A function's result, of a relation's type. Aliases name its fields only in `(item).field` and `(item).*`.
    OfResult(ObjectId),
    /// A relation whose columns have been given other names, which its own type does not have.
    Renamed,
    /// A record of its fields, which a stored definition cannot name, since that keeps no alias of a join.
    OfJoin,
    /// Its only field, which is a function's result.
    Scalar,
}

/// A column that is true where a FROM item has a row, and NULL where an outer join has put NULLs in its place.
pub(crate) struct Presence {
    pub marker: Column,
    /// One of the item's columns.
    pub anchor: Column,
    pub outer_joins: usize,
}

/// The part of a statement that an expression is in, which decides what it may contain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Clause {
    #[default]
    From,
    Select,
    On,
    Where,
    CopyWhere,
    GroupBy,
    Having,
    Limit,
    Offset,
    Values,
    Set,
    When,
    Transform,
    Returning,
    Check,
    Default,
    Argument,
    PartitionBound,
    Filter,
    AggregateArgument,
    WindowArgument,
    WindowDefinition,
    FrameOffset,
}

impl Clause {
    pub fn name(self) -> &'static str {
        match self {
            Clause::Select => "SELECT",
            Clause::From => "FROM",
            Clause::On => "JOIN conditions",
            Clause::Where => "WHERE",
            Clause::CopyWhere => "COPY FROM WHERE conditions",
            Clause::GroupBy => "GROUP BY",
            Clause::Having => "HAVING",
            Clause::Limit => "LIMIT",
            Clause::Offset => "OFFSET",
            Clause::Values => "VALUES",
            Clause::Set => "UPDATE",
            Clause::When => "WHEN",
            Clause::Transform => "transform expressions",
            Clause::Returning => "RETURNING",
            Clause::Check => "check constraints",
            Clause::PartitionBound => "partition bound",
            Clause::Default => "DEFAULT expressions",
            Clause::Argument => "EXECUTE parameters",
            Clause::Filter => "FILTER",
            Clause::AggregateArgument => "aggregate function calls",
            Clause::WindowArgument => "window function calls",
            Clause::WindowDefinition => "window definitions",
            Clause::FrameOffset => "window frame offsets",
        }
    }
}

/// One query: what its expressions can see, and what they have asked to be computed across its rows.
#[derive(Default)]
pub(crate) struct Level {
    /// The WHERE, ON or HAVING that is being bound.
    pub condition: Option<NodeId>,
    pub sources: Vec<Source>,
    pub clause: Clause,
    /// The clause that holds the aggregate whose arguments are being bound.
    pub around_aggregate: Option<Clause>,
    /// Equal subqueries are bound to different columns, as are equal volatile aggregates. So an output that has one is
    /// recognised by its syntax.
    pub outputs_with_subqueries: Vec<(ast::Expr, usize)>,
    /// The FROM items of a subquery that are volatile, and mention no outer column.
    pub uncorrelated_volatile_items: Vec<plan::logical::Logical>,
    /// The volatile conditions that a LATERAL item has on earlier items alone, with the column for their verdict.
    pub lateral_tests: Vec<(Column, Vec<Expr>)>,
    pub written_keys: Vec<WrittenKey>,
    /// Where columns of FROM are named outside any aggregate or key, in the clauses that come after a grouping.
    pub ungrouped_uses: Vec<(ColumnId, Position)>,
    pub mentions: MentionLog,
    pub volatile_window_keys: Vec<(ast::Expr, Expr)>,
    /// The value of each column that its USING clauses make by a cast, or from both sides of a full join.
    pub merged_columns: HashMap<ColumnId, Expr>,
    /// The outputs of its subqueries in FROM that PostgreSQL replaces by constants. See [`crate::modifiers`].
    pub constants: HashMap<ColumnId, model::Value>,
    pub aggregates: Vec<(Column, Aggregate)>,
    /// The arguments of ordered-set aggregates that precede WITHIN GROUP.
    pub direct_arguments: Vec<Expr>,
    /// The calls of `GROUPING()`.
    pub groupings: Vec<(Column, Vec<Expr>)>,
    pub named_windows: Vec<(String, ast::Window)>,
    /// The names that OVER clauses have used.
    pub used_windows: Vec<String>,
    /// By their positions in the WINDOW clause, for those that are used.
    pub keys_of_named_windows: std::collections::BTreeMap<usize, Vec<Expr>>,
    pub windows: Vec<Window>,
    /// Windows whose results those others use, in the order in which to compute them.
    pub earlier_windows: Vec<Window>,
    /// The outputs of a SELECT, and how many of the first may be named by their aliases at the moment.
    pub aliases: Option<(std::sync::Arc<Vec<ast::Output>>, usize)>,
    /// The first mistake in a window's definition, which PostgreSQL reports only if the other clauses have none.
    pub window_error: Option<SqlError>,
    /// The failure of a frame's offset, which is raised only if the query is run.
    pub offset_error: Option<SqlError>,
    /// The functions in the select list that return sets.
    pub sets: Vec<Set>,
    /// Whether one of the sets is the result of a user's function.
    pub has_users_set: bool,
    /// The markers that whole rows need, which are added to the plan of FROM once all its uses are known.
    pub presences: Vec<Presence>,
}

/// A name that WITH has defined.
pub(crate) struct Cte {
    pub name: String,
    pub rows: Result<(CteId, Vec<Field>), NotYet>,
    /// The level of the query that it belongs to.
    pub level: usize,
    /// How often it has been read so far.
    pub reads: usize,
    /// Whether the definition of another CTE reads it.
    pub is_read_by_cte: bool,
    /// Whether it is MATERIALIZED, volatile or under RECURSIVE.
    pub is_never_merged: bool,
    /// The first right that it lacks, which the statement needs only if this is read.
    pub denial: Option<SqlError>,
}

impl Cte {
    /// PostgreSQL checks the rights of such a query, even if all its readers are unused.
    pub fn is_planned_apart(&self) -> bool {
        self.reads > 1 || self.reads == 1 && self.is_never_merged
    }
}

/// Why a name that is in scope may not be used.
#[derive(Clone, Copy)]
pub(crate) enum NotYet {
    InItsOwnSeed,
    /// Under RECURSIVE it hides any table of its name, from the start of its list.
    DefinedLater,
    /// It is a write without RETURNING.
    ReturnsNothing,
}

/// Earlier builds named the fields of a function's row by its aliases everywhere, took a row apart before
/// `ANY (ARRAY(SELECT ...))`, and made a `real` of `NULLIF(numeric, real)`. A definition that they stored is still read
/// that way, if it has no other meaning.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum RowReading {
    /// Nothing has been bound yet on which they differ.
    #[default]
    Undisputed,
    Current,
    Earlier,
}

impl RowReading {
    /// Call where they differ.
    pub fn is_earlier(&mut self) -> bool {
        if *self == Self::Undisputed {
            *self = Self::Current;
        }
        *self == Self::Earlier
    }
}

/// A key of GROUP BY as it was written. Equal subqueries are bound to different columns, so a key that holds one is
/// recognised elsewhere in its query by its syntax, or failing that by its plan.
pub(crate) struct WrittenKey {
    pub syntax: ast::Expr,
    /// The copy that was bound first, and its value.
    pub first: Option<(NodeId, Expr)>,
}

pub(crate) fn columns_of(fields: &[Field]) -> Vec<Column> {
    fields.iter().map(|field| field.column).collect()
}

impl Source {
    /// Use [`Binder::row_of`], which also notes the columns' collations.
    pub fn of_row(table: &Table, values: &[Column]) -> Source {
        let fields = table
            .columns
            .iter()
            .zip(values)
            .map(|(stored, column)| Field { name: stored.name.clone(), column: *column });
        Source {
            name: vec![table.name.schema.clone(), table.name.name.clone()],
            row: WholeRow::OfRelation(table.id),
            ..Source::anonymous(fields.collect())
        }
    }
}

impl Level {
    /// Whether any of these columns is the result of one of its aggregates, or of `GROUPING()`.
    pub fn aggregates_any(&self, columns: &BTreeSet<ColumnId>) -> bool {
        let results = self.aggregates.iter().map(|call| call.0);
        results.chain(self.groupings.iter().map(|call| call.0)).any(|result| columns.contains(&result.id))
    }
}

impl Source {
    pub fn anonymous(fields: Vec<Field>) -> Self {
        Self { fields, ..Self::default() }
    }

    fn check_allowed(&self) -> Result<()> {
        if !self.is_off_limits {
            return Ok(());
        }
        let table = self.name.last().map_or("unnamed_join", String::as_str);
        let message = format!("invalid reference to FROM-clause entry for table \"{table}\"");
        Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message).detail(
            "A LATERAL item may not refer to the table that is being changed, nor across a RIGHT or FULL JOIN.",
        ))
    }

    /// Applies `AS name (columns)`.
    pub fn aliased(mut self, alias: Option<&ast::Alias>) -> Result<Self> {
        let Some(alias) = alias else { return Ok(self) };
        self.name = vec![alias.name.clone()];
        rename_fields(&mut self.fields, alias, "table")?;
        if matches!(self.row, WholeRow::OfRelation(_)) && !alias.columns.is_empty() {
            self.row = WholeRow::Renamed;
        }
        Ok(self)
    }
}

pub(crate) fn rename_fields(fields: &mut [Field], alias: &ast::Alias, kind: &str) -> Result<()> {
    let ast::Alias { name, columns } = alias;
    if columns.len() > fields.len() {
        let available = fields.len();
        let specified = columns.len();
        let message = format!("{kind} \"{name}\" has {available} columns available but {specified} columns specified");
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    fields.iter_mut().zip(columns).for_each(|(field, column)| field.name.clone_from(column));
    Ok(())
}

/// What `*` means.
pub(crate) fn unqualified_fields(sources: &[Source]) -> impl Iterator<Item = &Field> {
    sources.iter().filter(|source| !source.needs_qualifier).flat_map(|source| &source.fields)
}

pub(crate) fn check_distinct_names(left: &[Source], right: &[Source]) -> Result<()> {
    let clash = |a: &Name, b: &Name| !a.is_empty() && !b.is_empty() && (a.ends_with(b) || b.ends_with(a));
    match right.iter().find(|source| left.iter().any(|other| clash(&source.name, &other.name))) {
        Some(Source { name, .. }) => {
            let message = format!("table name \"{}\" specified more than once", name[name.len() - 1]);
            Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message))
        }
        None => Ok(()),
    }
}

impl Binder<'_> {
    pub fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound inside a level")
    }

    pub fn in_level<T>(&mut self, level: Level, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(level);
        let bound = bind(self);
        let Level { window_error, presences, .. } = self.levels.pop().unwrap_or_default();
        let bound = bound?;
        crate::refusal::refuse(!presences.is_empty(), "a whole row from an outer join, outside a SELECT,")?;
        window_error.map_or(Ok(bound), Err)
    }

    pub fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = std::mem::replace(&mut self.level().clause, clause);
        let bound = bind(self);
        self.level().clause = outer;
        bound
    }

    /// Binds with these FROM items in place of the current level's.
    pub fn seeing<T>(&mut self, sources: Vec<Source>, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let others = std::mem::replace(&mut self.level().sources, sources);
        let bound = bind(self);
        self.level().sources = others;
        bound
    }

    /// Binds an expression in a level of its own, with no FROM items.
    pub fn standalone(&mut self, clause: Clause, expr: &ast::Expr) -> Result<Expr> {
        self.in_level(Level { clause, ..Level::default() }, |binder| binder.scalar(expr))
    }

    pub fn column(&mut self, qualifier: &[String], name: &str) -> Result<Column> {
        let found = if qualifier.is_empty() {
            let mut levels = self.levels.iter().enumerate().rev();
            levels.find_map(|(depth, level)| {
                let sources = level.sources.iter().filter(|source| !source.needs_qualifier);
                find_field(sources, name).map(|found| found.map(|column| (depth, column))).transpose()
            })
        } else {
            let (depth, source) = self.source(qualifier)?;
            find_field([source].into_iter(), name)?.map(|column| Ok((depth, column)))
        };
        let (depth, column) = found.unwrap_or_else(|| {
            let spelling = qualifier.last().map_or_else(|| format!("\"{name}\""), |table| format!("{table}.{name}"));
            Err(SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column {spelling} does not exist")))
        })?;
        self.referenced_levels.push(depth);
        self.use_columns([column]);
        Ok(column)
    }

    /// The fields of `name.*`.
    pub fn whole_row(&mut self, star: &ast::Expr, name: &[String]) -> Result<Vec<Expr>> {
        let (depth, source) = self.source(name)?;
        let fields = source.fields.clone();
        self.recorder.note_star(star, &fields);
        let columns: Vec<Column> = fields.iter().map(|field| field.column).collect();
        self.referenced_levels.push(depth);
        self.use_columns(columns.iter().copied());
        Ok(columns.into_iter().map(Expr::Column).collect())
    }

    /// The FROM item of this name, and its level.
    pub fn source(&self, name: &[String]) -> Result<(usize, &Source)> {
        let table = &name[name.len() - 1];
        let name = if name.len() == 3 && name[0] == self.current_database() { &name[1..] } else { name };
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let mut matches = level.sources.iter().filter(|source| source.name.ends_with(name));
            match (matches.next(), matches.next()) {
                (None, _) => {}
                (Some(source), None) => return source.check_allowed().map(|()| (depth, source)),
                _ => {
                    return Err(SqlError::new(
                        SqlState::AMBIGUOUS_ALIAS,
                        format!("table reference \"{table}\" is ambiguous"),
                    ));
                }
            }
        }
        Err(SqlError::new(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{table}\"")))
    }
}

fn find_field<'a>(sources: impl Iterator<Item = &'a Source>, name: &str) -> Result<Option<Column>> {
    let fields = |source: &'a Source| source.fields.iter().chain(&source.hidden).map(move |field| (source, field));
    let mut matches = sources.flat_map(fields).filter(|(_, field)| field.name == name);
    match (matches.next(), matches.next()) {
        (Some((first, _)), Some((second, _))) => {
            // PostgreSQL objects to an item that is off limits before it looks at the next one.
            if !second.is_off_limits {
                first.check_allowed()?;
            }
            Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")))
        }
        (found, _) => found.map(|(source, field)| source.check_allowed().map(|()| field.column)).transpose(),
    }
}
