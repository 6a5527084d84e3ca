//! PostgreSQL's own scanner and grammar (libpg_query), within limits on memory and stack.
//!
//! [`scan`] gives the tokens of a text, and [`parse`] the raw parse tree of one statement. The parser is C: it cannot
//! be stopped halfway, and it recurses. So the tokens are first measured ([`size`]), and memory and stack are set
//! aside for the most that they could need. The tree comes back serialised, and decoding it has checkpoints.
//!
//! Invariant: no text overflows the stack, or takes memory that the work being weighed has not reserved.

mod library;
mod size;
mod tokens;

use model::{Result, SqlError, SqlState};
pub use pg_query::protobuf as raw;
use prost::Message;
use prost::bytes::Buf;
pub use raw::Token as TokenKind;
pub use size::MAX_NESTING;
use size::Size;
pub use tokens::{Token, before_bad_escape, locate, position_of, scan};

/// The most stack that the deepest step, which is decoding, takes for each level of [`Size::depth`].
const STACK_BYTES_PER_LEVEL: usize = 16 << 10;
/// libpg_query refuses to serialise a deeper tree.
const MAX_LEVELS: usize = 10_000;
const BASE_STACK_BYTES: usize = 256 << 10;

/// Parses one statement, whose tokens are given, and lends its tree to `read`. That runs on a stack which is deep
/// enough to recurse over the tree.
pub fn parse<T>(sql: &str, tokens: &[Token], read: impl FnOnce(&raw::Node) -> T) -> Result<T> {
    let size = Size::of(tokens)?;
    memory::reserve_ahead(size.bytes)?;
    // Only the pages that are used take memory.
    let stack_bytes = BASE_STACK_BYTES + size.depth.min(MAX_LEVELS) * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let encoded = library::parse(sql, tokens)?;
        let tree = raw::ParseResult::decode(Checkpointed(&encoded))
            .map_err(|error| SqlError::internal(format!("a parse tree could not be decoded: {error}")))?;
        drop(encoded);
        match tree.stmts.as_slice() {
            [raw::RawStmt { stmt: Some(statement), .. }] => Ok(read(statement)),
            _ => Err(syntax_error("syntax error at or near \";\"")),
        }
    })
}

pub fn syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

pub fn too_complex() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .hint("Nest it less deeply, or keep parts of it in temporary tables.")
}

/// Bytes whose reader passes a [`memory::checkpoint`] at each step.
struct Checkpointed<'a>(&'a [u8]);

impl Buf for Checkpointed<'_> {
    fn remaining(&self) -> usize {
        self.0.len()
    }

    fn chunk(&self) -> &[u8] {
        self.0
    }

    fn advance(&mut self, count: usize) {
        memory::checkpoint();
        self.0 = &self.0[count..];
    }
}
