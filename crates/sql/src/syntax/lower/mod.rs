//! From the grammar's tree to Ledgerline's own.
//!
//! The grammar knows all of PostgreSQL's syntax. This is the one place that decides what Ledgerline takes of it.
//!
//! Invariant: a node or a field that could change an answer is either carried over or refused with 0A000.

mod absent_kinds;
mod constraints;
mod databases;
mod definition;
mod dialect;
mod expression;
mod grants;
mod partitions;
mod policies;
mod query;
mod roles;
mod routines;
mod schemas;
mod sequences;
mod session;
mod subscriptions;
mod types;
mod utility;
mod write;

use grammar::raw::node::Node as Kind;
use grammar::raw::{self, Node};
use model::{Position, Result, SqlError};

use super::extension_clauses::Extensions;
use super::long_lists::LongList;
use super::text::Text;
use super::too_complex;
use crate::Statement;
use crate::ast::MAX_DEPTH;
use crate::blame::blame;
use crate::command::{Command, Name};

struct Lowering<'a> {
    text: &'a Text<'a>,
    extensions: Extensions,
    long_lists: &'a [LongList],
    /// Whether a piece of a long list is being lowered.
    is_in_piece: bool,
    /// An error of grammar in such a piece.
    piece_error: Option<SqlError>,
    depth: usize,
    /// The location of the table that `SELECT ... INTO` makes. No other INTO is allowed.
    into_location: Option<i32>,
    /// How many of the queries so far have WITH TIES, once there has been any query.
    ties_lowered: Option<usize>,
}

/// Fails only for an error of grammar. Any other error becomes [`Command::Refused`].
pub(super) fn statement(tree: &Node, text: &Text, extensions: Extensions, long_lists: &[LongList]) -> Result<Command> {
    let mut lowering = Lowering {
        text,
        extensions,
        long_lists,
        is_in_piece: false,
        piece_error: None,
        depth: 0,
        into_location: None,
        ties_lowered: None,
    };
    let command = match lowering.command(tree) {
        Ok(_) if !lowering.extensions.moments.is_empty() => {
            Command::Refused(super::syntax_error("FOR SYSTEM_TIME must follow the name of a table that is read"))
        }
        command => command.unwrap_or_else(Command::Refused),
    };
    lowering.piece_error.map_or(Ok(command), Err)
}

impl Lowering<'_> {
    fn command(&mut self, node: &Node) -> Result<Command> {
        let command = self.command_node(node)?;
        self.check_no_ties_were_lost()?;
        Ok(self.partitioned(command))
    }

    fn command_node(&mut self, node: &Node) -> Result<Command> {
        let session = |statement| Command::Session(Box::new(statement));
        match kind(node)? {
            Kind::SelectStmt(select) => self.select_statement(select),
            Kind::InsertStmt(insert) => self.insert(insert),
            Kind::UpdateStmt(update) => self.update(update),
            Kind::DeleteStmt(delete) => self.delete(delete),
            Kind::MergeStmt(merge) => self.merge(merge),

            Kind::TransactionStmt(transaction) => session::transaction(transaction).map(session),
            Kind::VariableSetStmt(set) => session::set(set).map(session),
            Kind::VariableShowStmt(show) => Ok(session(session::show(show))),
            Kind::DiscardStmt(discard) => session::discard(discard).map(session),
            Kind::FetchStmt(fetch) => session::fetch(fetch).map(Statement::Fetch).map(session),
            Kind::UnlistenStmt(_) => Ok(session(Statement::Unlisten)),
            Kind::ClosePortalStmt(close) => Ok(session(Statement::Close(non_empty(&close.portalname)))),
            Kind::DeallocateStmt(deallocate) => Ok(session(Statement::Deallocate(non_empty(&deallocate.name)))),
            Kind::PrepareStmt(prepare) => self.prepare(prepare),
            Kind::ExecuteStmt(execute) => {
                Ok(Command::Execute { name: execute.name.clone(), arguments: self.exprs(&execute.params)? })
            }

            Kind::ExplainStmt(explain) => self.explain(explain),
            Kind::DeclareCursorStmt(declare) => self.declare(declare),
            Kind::CopyStmt(copy) => self.copy(copy),
            Kind::ConstraintsSetStmt(set) => {
                Ok(Command::SetConstraints { names: relation_names(&set.constraints)?, is_deferred: set.deferred })
            }
            Kind::LockStmt(lock) => utility::lock(lock),
            Kind::VacuumStmt(vacuum) => utility::vacuum(vacuum),
            Kind::ClusterStmt(cluster) => utility::cluster(cluster),
            Kind::TruncateStmt(truncate) => Ok(Command::Truncate {
                names: partitions::truncated_tables(truncate)?,
                restarts_identity: truncate.restart_seqs,
                cascade: truncate.behavior() == raw::DropBehavior::DropCascade,
            }),
            Kind::CommentStmt(comment) => self.comment(comment),

            Kind::CreateStmt(create) if let Some(bounds) = &create.partbound => self.create_partition(create, bounds),
            Kind::CreateStmt(create) => self.create_table(create),
            Kind::CreateTableAsStmt(create) => self.create_table_as(create),
            Kind::ViewStmt(view) => self.create_view(view),
            Kind::RefreshMatViewStmt(refresh) => Ok(Command::Refresh {
                name: relation_name(required(&refresh.relation)?),
                with_data: !refresh.skip_data,
            }),
            Kind::CreateFunctionStmt(create) => self.create_routine(create),
            Kind::AlterFunctionStmt(alter) => routines::alter(alter),
            Kind::CallStmt(call) => self.call_procedure(call),
            Kind::DoStmt(block) => routines::anonymous_block(block),
            Kind::IndexStmt(index) => self.create_index(index),
            Kind::CreateSeqStmt(create) => sequences::create(create),
            Kind::AlterSeqStmt(alter) => sequences::alter(alter),
            Kind::CreateSchemaStmt(schema) => self.create_schema(schema),
            Kind::AlterTableStmt(alter) if let Some(command) = self.attach_or_detach(alter)? => Ok(command),
            Kind::AlterTableStmt(alter) => self.alter_table(alter),
            node if let Some(command) = subscriptions::statement(node)? => Ok(command),
            node if let Some(command) = self.type_statement(node)? => Ok(command),
            Kind::RenameStmt(rename) => self.rename(rename),
            Kind::AlterObjectSchemaStmt(alter) => self.set_schema(alter),
            Kind::AlterOwnerStmt(alter) => self.set_owner(alter),
            Kind::DropStmt(drop) if let Some(command) = absent_kinds::drop_if_exists(drop)? => Ok(command),
            Kind::DropStmt(drop) => self.drop_objects(drop),

            Kind::CreatedbStmt(create) => databases::create(create),
            Kind::AlterDatabaseSetStmt(alter) => databases::set(alter),
            Kind::DropdbStmt(drop) => Ok(databases::drop(drop)),
            Kind::CreatePolicyStmt(create) => self.create_policy(create),
            Kind::AlterPolicyStmt(alter) => self.alter_policy(alter),
            Kind::CreateRoleStmt(create) => {
                roles::create(create, self.extensions.resource_group.take()).map(Command::Role)
            }
            Kind::AlterRoleStmt(alter) => roles::alter(alter, self.extensions.resource_group.take()).map(Command::Role),
            Kind::AlterRoleSetStmt(alter) => roles::set(alter).map(Command::Role),
            Kind::DropRoleStmt(drop) => roles::drop(drop).map(Command::Role),
            Kind::GrantStmt(grant) => grants::on_objects(grant).map(Command::Grant),
            Kind::GrantRoleStmt(grant) => grants::membership(grant).map(Command::Grant),
            Kind::AlterDefaultPrivilegesStmt(alter) => grants::by_default(alter).map(Command::Grant),
            Kind::ReassignOwnedStmt(reassign) => grants::reassign_owned(reassign).map(Command::Grant),
            Kind::DropOwnedStmt(drop) => grants::drop_owned(drop).map(Command::Grant),
            _ => Err(self.unsupported_statement()),
        }
    }

    /// Names the statement by its first keywords, such as CREATE MATERIALIZED VIEW.
    fn unsupported_statement(&self) -> SqlError {
        use grammar::TokenKind as Word;
        let tokens = &self.text.tokens;
        let is_modifier = |kind| {
            matches!(kind, Word::Create | Word::Alter | Word::Drop | Word::Comment | Word::On | Word::Or)
                || matches!(kind, Word::Replace | Word::Temp | Word::Temporary | Word::Materialized | Word::Foreign)
                || matches!(kind, Word::Refresh | Word::Set | Word::Event | Word::TextP | Word::Access | Word::Explain)
        };
        let modifiers = tokens.iter().take_while(|token| is_modifier(token.kind)).count();
        let words: Vec<_> = tokens.iter().take(modifiers + 1).map(|token| &self.text.sql[token.range()]).collect();
        SqlError::unsupported(words.join(" ").to_uppercase())
    }

    /// Where PostgreSQL points if a node is at fault.
    fn position_of(&self, node: &Node) -> Position {
        let location = match &node.node {
            Some(Kind::ColumnRef(it)) => it.location,
            Some(Kind::AConst(it)) => it.location,
            Some(Kind::ParamRef(it)) => it.location,
            Some(Kind::TypeCast(it)) => it.location,
            Some(Kind::AExpr(it)) => it.location,
            Some(Kind::FuncCall(it)) => it.location,
            Some(Kind::SubLink(it)) => it.location,
            Some(Kind::BoolExpr(it)) => it.location,
            Some(Kind::NullTest(it)) => it.location,
            Some(Kind::BooleanTest(it)) => it.location,
            Some(Kind::CaseExpr(it)) => it.location,
            Some(Kind::AArrayExpr(it)) => it.location,
            Some(Kind::RowExpr(it)) => it.location,
            Some(Kind::CoalesceExpr(it)) => it.location,
            Some(Kind::MinMaxExpr(it)) => it.location,
            Some(Kind::SqlvalueFunction(it)) => it.location,
            Some(Kind::GroupingFunc(it)) => it.location,
            Some(Kind::CollateClause(it)) => it.location,
            Some(Kind::SetToDefault(it)) => it.location,
            Some(Kind::Constraint(it)) => it.location,
            Some(Kind::RangeTableSample(it)) => it.location,
            Some(Kind::RangeVar(it)) => it.location,
            Some(Kind::RangeFunction(it)) if let Some([call, ..]) = it.functions.first().map(items) => {
                return self.position_of(call);
            }
            _ => -1,
        };
        self.position_at(location)
    }

    /// A piece of a long list is parsed apart from the statement, so its locations are not the statement's.
    fn position_at(&self, location: i32) -> Position {
        match usize::try_from(location) {
            Ok(byte) if !self.is_in_piece => grammar::position_of(&self.text.sql, &self.text.tokens, byte),
            _ => Position::default(),
        }
    }

    /// Goes one level deeper into the tree.
    fn nested<T>(&mut self, lower: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth >= MAX_DEPTH {
            return Err(too_complex());
        }
        memory::checkpoint();
        self.depth += 1;
        let lowered = lower(self);
        self.depth -= 1;
        lowered
    }

    fn each<T>(&mut self, nodes: &[Node], lower: impl Fn(&mut Self, &Node) -> Result<T>) -> Result<Vec<T>> {
        let mut lowered = Vec::with_capacity(nodes.len());
        for node in nodes {
            lowered.push(lower(self, node).map_err(|error| blame(self.position_of(node), error))?);
        }
        Ok(lowered)
    }
}

/// The contents of a node that the grammar always makes of one kind.
macro_rules! contents {
    ($node:expr, $kind:ident) => {
        match &$node.node {
            Some(grammar::raw::node::Node::$kind(contents)) => Ok(contents),
            _ => Err($crate::syntax::lower::malformed()),
        }
    };
}
use contents;

fn malformed() -> SqlError {
    SqlError::internal("the grammar gave a tree of an unexpected shape")
}

fn kind(node: &Node) -> Result<&Kind> {
    required(&node.node)
}

/// A field that the grammar always fills.
fn required<T>(field: &Option<T>) -> Result<&T> {
    field.as_ref().ok_or_else(malformed)
}

/// The tree has an empty string where a name was left out.
fn non_empty(name: &str) -> Option<String> {
    (!name.is_empty()).then(|| name.to_owned())
}

fn string(node: &Node) -> Result<String> {
    if let Kind::String(string) = kind(node)? { Ok(string.sval.clone()) } else { Err(malformed()) }
}

fn strings(nodes: &[Node]) -> Result<Vec<String>> {
    nodes.iter().map(string).collect()
}

/// The items of a list, or else the node alone.
fn items(node: &Node) -> &[Node] {
    if let Some(Kind::List(list)) = &node.node { &list.items } else { std::slice::from_ref(node) }
}

/// The name of a function, operator or type. Those that exist are all in `pg_catalog`.
fn builtin_name(parts: &[Node]) -> Result<String> {
    let parts = strings(parts)?;
    Ok(match parts.as_slice() {
        [schema, name] if schema == "pg_catalog" => name.clone(),
        _ => parts.join("."),
    })
}

/// Without ONLY, which the callers that read or remove rows take separately.
fn relation_name(relation: &raw::RangeVar) -> Name {
    [&relation.catalogname, &relation.schemaname, &relation.relname]
        .into_iter()
        .filter_map(|part| non_empty(part))
        .collect()
}

fn relation_names(nodes: &[Node]) -> Result<Vec<Name>> {
    let name =
        |node| if let Kind::RangeVar(relation) = kind(node)? { Ok(relation_name(relation)) } else { Err(malformed()) };
    nodes.iter().map(name).collect()
}

/// Each option's name, with its value if it has one.
fn options(nodes: &[Node]) -> Result<Vec<(&str, Option<&Node>)>> {
    let option = |node| match kind(node)? {
        Kind::DefElem(option) => Ok((option.defname.as_str(), option.arg.as_deref())),
        _ => Err(malformed()),
    };
    nodes.iter().map(option).collect()
}

/// A word, string, number or truth value, as the value of a setting or option.
fn value_text(node: &Node) -> Result<String> {
    use raw::a_const::Val;
    Ok(match kind(node)? {
        Kind::String(text) | Kind::AConst(raw::AConst { val: Some(Val::Sval(text)), .. }) => text.sval.clone(),
        Kind::Integer(number) | Kind::AConst(raw::AConst { val: Some(Val::Ival(number)), .. }) => {
            number.ival.to_string()
        }
        Kind::Float(number) | Kind::AConst(raw::AConst { val: Some(Val::Fval(number)), .. }) => number.fval.clone(),
        Kind::Boolean(truth) => truth.boolval.to_string(),
        _ => return Err(SqlError::unsupported("this form of value for a setting or option")),
    })
}
