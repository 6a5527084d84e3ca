//! Stands in for `bindgen` in the build script of `pg_query`.
//!
//! That script runs `bindgen` over one short header, and `bindgen` needs libclang. Ledgerline must build with only
//! Rust and a C compiler, so this answers the same calls with declarations that were written by hand.

use std::io;
use std::path::Path;

/// The release of libpg_query against whose header `declarations.rs` was checked.
const VERSION_LINE: &str = "#define PG_VERSION_NUM 180006";

#[derive(Default)]
pub struct Builder {
    header: String,
}

pub struct Bindings;

impl Builder {
    pub fn header(self, path: impl Into<String>) -> Self {
        Self { header: path.into() }
    }

    pub fn generate(self) -> io::Result<Bindings> {
        if !std::fs::read_to_string(&self.header)?.contains(VERSION_LINE) {
            return Err(io::Error::other(format!("declarations.rs was not written for {}", self.header)));
        }
        Ok(Bindings)
    }
}

impl Bindings {
    pub fn write_to_file(&self, path: impl AsRef<Path>) -> io::Result<()> {
        std::fs::write(path, include_str!("declarations.rs"))
    }
}
