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
    /// The `relname` of its rows in the log, if that cannot be the table's name.
    pub label: Option<String>,
}

impl super::Table {
    /// The `relname` of its rejected rows. No two external tables that share a log have the same.
    pub fn log_label(&self) -> &str {
        self.external.as_ref().and_then(External::label).unwrap_or(&self.name.name)
    }
}

impl External {
    pub fn label(&self) -> Option<&str> {
        self.rejects.as_ref()?.label.as_deref()
    }

    pub fn option(&self, name: &str) -> Option<&str> {
        self.options.iter().find(|(known, _)| known == name)?.1.first().map(String::as_str)
    }

    /// Keeps the options that list columns in step with a column that is renamed or, without a `new` name, dropped.
    pub fn follow_column(&mut self, old: &str, new: Option<&str>) {
        self.options.retain_mut(|(option, columns)| {
            let lists_columns = matches!(option.as_str(), "force_not_null" | "force_null" | "force_quote");
            let Some(position) = columns.iter().position(|it| lists_columns && it == old) else { return true };
            columns.splice(position..=position, new.map(str::to_owned));
            // An empty list would stand for every column.
            !columns.is_empty()
        });
    }

    pub fn log(&self) -> Option<ObjectId> {
        self.rejects.as_ref()?.log
    }

    pub fn own_log(&self) -> Option<ObjectId> {
        self.rejects.as_ref().filter(|rejects| rejects.owns_log)?.log
    }
}
