//! Text to syntax trees.
//!
//! Queries, INSERT, UPDATE and DELETE are parsed by `sqlparser`, after [`respell`] has changed what it would
//! misread. Every other statement is short and flat, and Greenplum's differ from anything that `sqlparser` knows, so
//! those are parsed here, into a [`Command`] that has room only for what Ledgerline implements.
//!
//! Invariant: names in a tree are folded to lower case unless they were quoted.

mod command;
mod comment;
mod cursor;
mod definition;
mod dialect;
mod grants;
mod redact;
mod rename;
mod respell;
mod roles;
mod session;
mod tokens;
mod utility;

use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

pub(crate) use command::*;
use cursor::Cursor;
pub(crate) use grants::{Grant, GrantCommand, GrantVerb, Granted};
use model::{Result, SqlError, SqlState};
pub use redact::without_passwords;
pub use rename::respell_relations;
pub(crate) use respell::{GROUPING_SETS, Marker};
pub(crate) use roles::{RoleCommand, RoleName, RoleOption};
use sqlparser::ast;
use sqlparser::tokenizer::Token;
pub(crate) use tokens::reserved_words;
pub(crate) use tokens::{byte_range, is_reserved};

use crate::Statement;

/// Generous bounds on the stack that parsing takes, and that dropping takes for each level of a tree.
const MAX_PARSER_CALLS: usize = 2000;
const BYTES_PER_PARSER_CALL: usize = 32 << 10;
const BYTES_PER_DROP: usize = 512;

/// One statement whose syntax is good. Cheap to clone.
#[derive(Clone)]
pub struct Parsed(Arc<Tree>);

struct Tree {
    command: Command,
    /// No path from the root is longer.
    depth: usize,
}

/// Splits and parses a query string. Empty statements are left out.
pub fn parse(sql: &str) -> Result<Vec<Parsed>> {
    let mut tokens = tokens::tokenize(sql)?.into_iter();
    let mut statements = Vec::new();
    while tokens.len() > 0 {
        let length = tokens.as_slice().iter().take_while(|token| token.token != Token::SemiColon).count();
        let statement: Vec<_> = tokens.by_ref().take(length).collect();
        tokens.next();
        if tokens.len() == 0 {
            // Frees their vector before the tree is built.
            tokens = Vec::new().into_iter();
        }
        if !statement.is_empty() {
            memory::checkpoint();
            let depth = tokens::depth_bound(&statement)?;
            let stack_bytes = statement.len().min(MAX_PARSER_CALLS) * BYTES_PER_PARSER_CALL + depth * BYTES_PER_DROP;
            let command = with_stack(stack_bytes, || Cursor::new(sql, statement, depth).whole(Cursor::command))?;
            statements.push(Parsed::new(command, depth));
        }
    }
    Ok(statements)
}

/// Parses a stored DEFAULT or CHECK expression.
pub(crate) fn parse_expr(sql: &str) -> Result<ast::Expr> {
    Cursor::new(sql, tokens::tokenize(sql)?, 0).whole(Cursor::expr)
}

/// Parses a stored view.
pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    Cursor::new(sql, tokens::tokenize(sql)?, 0).whole(Cursor::query)
}

/// Parses the name of a type that was given as a string.
pub fn parse_type(text: &str) -> Result<model::Type> {
    const LONGEST: usize = 256;
    if text.len() > LONGEST {
        return Err(syntax_error("invalid type name"));
    }
    Ok(Cursor::new(text, tokens::tokenize(text)?, 0).whole(Cursor::data_type)?.ty)
}

pub(crate) fn syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

pub(crate) fn too_complex() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .hint("Nest it less deeply, or keep parts of it in temporary tables.")
}

impl Parsed {
    fn new(command: Command, depth: usize) -> Self {
        Self(Arc::new(Tree { command, depth }))
    }

    pub(crate) fn command(&self) -> &Command {
        &self.0.command
    }

    /// The statement, if it is one that names no table (BEGIN, SET, FETCH, ...) and so needs no snapshot to bind.
    pub fn as_session_statement(&self) -> Option<Statement> {
        if let Command::Session(statement) = self.command() { Some(Statement::clone(statement)) } else { None }
    }

    pub fn is_lock_table(&self) -> bool {
        matches!(self.command(), Command::Lock(..))
    }
}

impl fmt::Debug for Parsed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Parsed")
    }
}

/// A chain such as `a OR b OR ...` is a tree as deep as it is long, and any thread may be the one to drop it.
impl Drop for Tree {
    fn drop(&mut self) {
        let command = std::mem::replace(&mut self.command, Command::Analyze(Vec::new()));
        with_stack(self.depth * BYTES_PER_DROP, || drop(command));
    }
}

/// Runs on a new stack if this one has less room than is asked for. Only the pages that are used take memory.
fn with_stack<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    const BASE_BYTES: usize = 256 << 10;
    stacker::maybe_grow(BASE_BYTES + bytes, BASE_BYTES + bytes, work)
}

/// Refuses a part of a tree that is too deep to be cloned safely.
pub(crate) fn check_shallow(tree: &impl ast::Visit) -> Result<()> {
    const MAX_NODES: usize = 1000;
    let mut nodes = 0;
    let count = |_: &ast::Expr| {
        nodes += 1;
        if nodes > MAX_NODES { ControlFlow::Break(too_complex()) } else { ControlFlow::Continue(()) }
    };
    ast::visit_expressions(tree, count).break_value().map_or(Ok(()), Err)
}
