//! COPY's text, CSV and binary formats.

use expr::Context;
use model::{Batch, Result, Type};
use plan::CopyOptions;
use plan::logical::CopyIn;

/// Cuts a client's stream into pieces at row ends: one-row batches of (first line number `Int8`, piece `Bytea`).
pub struct Splitter {}

impl Splitter {
    pub fn new(_options: &CopyOptions) -> Self {
        todo!()
    }

    pub fn push(&mut self, _data: &[u8]) -> Result<Option<Batch>> {
        todo!()
    }

    pub fn finish(self) -> Result<Option<Batch>> {
        todo!()
    }
}

/// Turns a piece into rows.
pub struct Parser {}

impl Parser {
    pub fn new(_copy: &CopyIn, _context: &Context) -> Result<Self> {
        todo!()
    }

    pub fn parse(&mut self, _first_line: i64, _piece: &[u8]) -> Result<Batch> {
        todo!()
    }
}

/// Spells rows for COPY TO.
pub struct RowWriter {}

impl RowWriter {
    pub fn new(_options: &CopyOptions, _columns: &[(String, Type)], _context: &Context) -> Self {
        todo!()
    }

    pub fn header(&self) -> Option<Vec<u8>> {
        todo!()
    }

    /// Calls `emit` once for each row.
    pub fn write(&self, _batch: &Batch, _emit: &mut dyn FnMut(&[u8])) -> Result<()> {
        todo!()
    }

    pub fn trailer(&self) -> Option<Vec<u8>> {
        todo!()
    }
}
