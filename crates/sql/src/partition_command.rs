//! The statements about partitions as they were written, in PostgreSQL's spelling and in Greenplum's.

use model::catalog::Strategy;

use crate::ast::Expr;
use crate::command::{ConstraintDefinition, CreateTable, DistributedBy, Name};

pub(crate) enum PartitionCommand {
    CreateTable(CreateTable, PartitionBy),
    CreatePartition(CreatePartition),
    /// What Greenplum's clauses are to call a table, once it is a partition.
    Label(Name, String),
    Alter {
        table: Name,
        if_exists: bool,
        /// Each ALTER PARTITION goes one level down.
        path: Vec<Selector>,
        action: PartitionAction,
    },
}

pub(crate) struct PartitionKey {
    pub strategy: Strategy,
    pub columns: Vec<String>,
}

/// PostgreSQL's spelling has only the key.
pub(crate) struct PartitionBy {
    pub key: PartitionKey,
    /// Each SUBPARTITION BY, with its template.
    pub sublevels: Vec<(PartitionKey, Vec<Element>)>,
    pub elements: Vec<Element>,
}

/// CREATE TABLE ... PARTITION OF.
pub(crate) struct CreatePartition {
    pub name: Name,
    pub temporary: bool,
    pub if_not_exists: bool,
    pub parent: Name,
    pub bounds: WrittenBounds,
    pub constraints: Vec<ConstraintDefinition>,
    pub partition_by: Option<PartitionBy>,
    pub distribution: Option<DistributedBy>,
}

/// An item of Greenplum's list of partitions. With EVERY, it stands for several.
pub(crate) struct Element {
    pub label: Option<String>,
    /// The option `tablename`.
    pub name: Option<String>,
    pub bounds: WrittenBounds,
    pub every: Option<Expr>,
    pub subpartitions: Vec<Element>,
}

pub(crate) enum WrittenBounds {
    Default,
    List(Vec<Expr>),
    /// Greenplum takes a missing end from the neighbour on that side.
    Range {
        start: Option<Edge>,
        end: Option<Edge>,
    },
}

pub(crate) struct Edge {
    /// MINVALUE and MAXVALUE are read as columns.
    pub values: Vec<Expr>,
    pub is_inclusive: bool,
}

/// How Greenplum names one child of a table or of a branch.
pub(crate) enum Selector {
    Default,
    Label(String),
    /// `FOR (value)`.
    Holding(Vec<Expr>),
    /// `FOR (RANK(n))`, which counts ranges from 1.
    Rank(usize),
}

pub(crate) enum PartitionAction {
    Attach(Name, WrittenBounds),
    Detach(Name),
    Add(Element),
    Drop {
        partition: Selector,
        if_exists: bool,
        cascade: bool,
    },
    Truncate(Selector),
    Rename(Selector, String),
    Exchange(Selector, Name),
    SetTemplate(Vec<Element>),
    /// Each SUBPARTITION BY with its template, as a dump has them.
    SetLevels(Vec<(PartitionKey, Vec<Element>)>),
    /// AT is read as a list, also for a range. `into` is empty, or has two.
    Split {
        partition: Selector,
        at: WrittenBounds,
        into: Vec<Selector>,
    },
}
