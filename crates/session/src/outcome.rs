//! What a statement gives its client.

use dispatch::Rows;
use plan::CopyOptions;

pub enum Outcome {
    /// The statement returns no rows. This is its command tag.
    Done(String),
    Rows(Rows, Tag),
    CopyOut(Rows, CopyOptions),
}

/// The command tag that follows a result's rows.
#[derive(Clone, Copy)]
pub enum Tag {
    Plain(&'static str),
    /// Followed by the number of rows.
    Counted(&'static str),
}

impl Tag {
    pub fn spell(self, rows: u64) -> String {
        match self {
            Tag::Plain(tag) => tag.to_owned(),
            // The zero is where PostgreSQL once put an oid.
            Tag::Counted("INSERT") => format!("INSERT 0 {rows}"),
            Tag::Counted(tag) => format!("{tag} {rows}"),
        }
    }
}
