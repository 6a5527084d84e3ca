//! What makes a table external: its rows are files, which each statement lists and reads anew, or adds to.

use crate::ObjectId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct External {
    /// As they were written.
    pub locations: Vec<String>,
    /// Such a table can only be inserted into. Any other can only be read.
    pub is_writable: bool,
    /// COPY's options, `format` among them. Each has one value, or a list of the names of columns.
    pub options: Vec<(String, Vec<String>)>,
    pub rejects: Option<ExternalRejects>,
}

/// How many bad rows a statement that reads the table may leave out, and where it records them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExternalRejects {
    pub limit: u64,
    pub is_percent: bool,
    pub log: Option<ObjectId>,
    /// Whether the log is dropped with the table.
    pub owns_log: bool,
}

impl External {
    pub fn option(&self, name: &str) -> Option<&str> {
        self.options.iter().find(|(known, _)| known == name)?.1.first().map(String::as_str)
    }

    pub fn log(&self) -> Option<ObjectId> {
        self.rejects.as_ref()?.log
    }

    pub fn own_log(&self) -> Option<ObjectId> {
        self.rejects.as_ref().filter(|rejects| rejects.owns_log)?.log
    }
}
