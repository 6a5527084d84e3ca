//! PARTITION BY in both spellings, and the forms of ALTER TABLE that only Greenplum has for partitions.

use model::catalog::Strategy;
use model::{Result, SqlError, SqlState};

use super::extension_clauses::Extensions;
use super::reader::Reader;
use super::{Command, Text, ast, syntax_error, too_complex};
use crate::partition_command::{
    Edge, Element, PartitionAction, PartitionBy, PartitionCommand, PartitionKey, Selector, WrittenBounds,
};
use crate::refusal::refuse;

/// Bounds the recursion over nested lists.
const MAX_LEVELS: usize = 16;

pub(super) fn partition_by(reader: &mut Reader, extensions: &mut Extensions) -> Result<()> {
    reader.expect("partition by")?;
    let key = reader.partition_key()?;
    let sublevels = reader.sublevels()?;
    let elements = if reader.sees("(") { reader.elements(0)? } else { Vec::new() };
    match extensions.partition_by.replace(PartitionBy { key, sublevels, elements }) {
        Some(_) => Err(syntax_error("only one PARTITION BY clause is allowed")),
        None => Ok(()),
    }
}

/// `None` unless the statement begins like one of Greenplum's.
pub(super) fn alter_table(text: &Text) -> Option<Result<Command>> {
    let mut reader = Reader { text, position: 0, first_words: "alter table" };
    if !reader.eat("alter table") {
        return None;
    }
    let if_exists = reader.eat("if exists");
    reader.eat("only");
    let table = reader.name().ok()?;
    if reader.eat("set partition") {
        let label = reader.identifier().and_then(|label| reader.expect_end().map(|_| label));
        return Some(label.map(|label| Command::Partition(Box::new(PartitionCommand::Label(table, label)))));
    }
    let has_verb = ["add", "alter", "drop", "exchange", "rename", "split", "truncate"].iter().any(|it| reader.sees(it));
    let has_noun = ["partition", "default partition"].iter().any(|it| text.has_words(reader.position + 1, it));
    let is_column = ["drop partition cascade", "drop partition restrict"].iter().any(|it| reader.sees(it));
    if !(has_verb && has_noun && !is_column || reader.sees("set subpartition")) {
        return None;
    }
    let read = || {
        let mut path = Vec::new();
        while reader.eat("alter") {
            path.push(reader.selector()?);
        }
        let action = reader.action()?;
        refuse(reader.sees(","), "several actions on partitions in one ALTER TABLE")?;
        reader.expect_end()?;
        Ok(Command::Partition(Box::new(PartitionCommand::Alter { table, if_exists, path, action })))
    };
    Some({ read }())
}

impl Reader<'_> {
    fn sublevels(&mut self) -> Result<Vec<(PartitionKey, Vec<Element>)>> {
        let mut sublevels = Vec::new();
        while self.eat("subpartition by") || self.eat(", subpartition by") {
            let key = self.partition_key()?;
            let has_template = self.eat("subpartition template") || self.eat(", subpartition template");
            sublevels.push((key, if has_template { self.elements(0)? } else { Vec::new() }));
        }
        if sublevels.len() > MAX_LEVELS { Err(too_complex()) } else { Ok(sublevels) }
    }

    fn partition_key(&mut self) -> Result<PartitionKey> {
        refuse(self.sees("hash"), "PARTITION BY HASH").map_err(|error| error.hint("Use DISTRIBUTED BY."))?;
        let strategy = match self.identifier()?.as_str() {
            "range" => Strategy::Range,
            "list" => Strategy::List,
            other => {
                let message = format!("unrecognized partitioning strategy \"{other}\"");
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
            }
        };
        let column =
            |reader: &mut Reader| match [",", ")"].iter().any(|it| reader.text.has_words(reader.position + 1, it)) {
                true => reader.identifier(),
                false if reader.sees(")") => Err(reader.unexpected()),
                false => Err(SqlError::unsupported("a partition key that is not plain columns")),
            };
        Ok(PartitionKey { strategy, columns: self.list(column)? })
    }

    fn elements(&mut self, depth: usize) -> Result<Vec<Element>> {
        if depth > MAX_LEVELS {
            return Err(too_complex());
        }
        let item = |reader: &mut Reader| match reader.column_encoding()? {
            true => Ok(None),
            false => reader.element(depth).map(Some),
        };
        Ok(self.list(item)?.into_iter().flatten().collect())
    }

    /// Passes over `COLUMN c ENCODING (...)`, and returns whether there was one.
    fn column_encoding(&mut self) -> Result<bool> {
        if self.eat("column") {
            self.identifier()?;
        } else if !self.eat("default column") {
            return Ok(false);
        }
        self.storage_options().map(|_| true)
    }

    fn element(&mut self, depth: usize) -> Result<Element> {
        let is_default = self.eat("default");
        let has_noun = self.eat("partition") || self.eat("subpartition");
        let has_label = has_noun && (is_default || !["start (", "end (", "values ("].iter().any(|it| self.sees(it)));
        let label = has_label.then(|| self.identifier()).transpose()?;
        let bounds = if is_default && has_noun { WrittenBounds::Default } else { self.bounds()? };
        let every = if self.eat("every") { self.list(Reader::expr)?.pop() } else { None };
        let name = if self.sees("with (") { self.storage_options()? } else { None };
        if !self.eat("tablespace pg_default") {
            refuse(self.sees("tablespace"), "a partition's TABLESPACE")?;
        }
        while self.column_encoding()? {}
        let subpartitions = if self.sees("(") { self.elements(depth + 1)? } else { Vec::new() };
        Ok(Element { label, name, bounds, every, subpartitions })
    }

    fn bounds(&mut self) -> Result<WrittenBounds> {
        if self.eat("values") {
            return self.list(Reader::expr).map(WrittenBounds::List);
        }
        match (self.edge("start", true)?, self.edge("end", false)?) {
            (None, None) => Err(self.unexpected()),
            (start, end) => Ok(WrittenBounds::Range { start, end }),
        }
    }

    fn edge(&mut self, word: &str, is_usually_inclusive: bool) -> Result<Option<Edge>> {
        if !self.eat(word) {
            return Ok(None);
        }
        let values = self.list(Reader::expr)?;
        let is_inclusive = self.eat("inclusive") || !self.eat("exclusive") && is_usually_inclusive;
        Ok(Some(Edge { values, is_inclusive }))
    }

    fn selector(&mut self) -> Result<Selector> {
        if self.eat("default partition") {
            return Ok(Selector::Default);
        }
        self.expect("partition")?;
        self.partition_identity()
    }

    fn partition_identity(&mut self) -> Result<Selector> {
        if self.eat("for ( rank") {
            let rank = match &self.list(Reader::expr)?[..] {
                [ast::Expr { kind: ast::ExprKind::Literal(ast::Literal::Number(digits)), .. }] => digits.parse().ok(),
                _ => None,
            };
            self.expect(")")?;
            return rank.map(Selector::Rank).ok_or_else(|| syntax_error("RANK takes a whole number"));
        }
        if self.eat("for") {
            self.list(Reader::expr).map(Selector::Holding)
        } else {
            self.identifier().map(Selector::Label)
        }
    }

    fn action(&mut self) -> Result<PartitionAction> {
        Ok(if self.eat("add") {
            PartitionAction::Add(self.element(0)?)
        } else if self.eat("drop") {
            let is_default = self.eat("default");
            self.expect("partition")?;
            let if_exists = self.eat("if exists");
            let partition = if is_default { Selector::Default } else { self.partition_identity()? };
            PartitionAction::Drop { partition, if_exists, cascade: !self.eat("restrict") && self.eat("cascade") }
        } else if self.eat("truncate") {
            let partition = self.selector()?;
            let _ = self.eat("restrict") || self.eat("cascade");
            PartitionAction::Truncate(partition)
        } else if self.eat("rename") {
            let partition = self.selector()?;
            self.expect("to")?;
            PartitionAction::Rename(partition, self.identifier()?)
        } else if self.eat("exchange") {
            let partition = self.selector()?;
            self.expect("with table")?;
            let table = self.name()?;
            // The rows are checked all the same, since pruning relies on the bounds.
            let _ = self.eat("with validation") || self.eat("without validation");
            PartitionAction::Exchange(partition, table)
        } else if self.eat("set subpartition template") {
            PartitionAction::SetTemplate(if self.eat("( )") { Vec::new() } else { self.elements(0)? })
        } else if self.eat("set") {
            PartitionAction::SetLevels(self.sublevels()?)
        } else {
            self.expect("split")?;
            let partition = self.selector()?;
            let at = if self.eat("at") { WrittenBounds::List(self.list(Reader::expr)?) } else { self.bounds()? };
            let into = if self.eat("into") { self.list(Reader::selector)? } else { Vec::new() };
            PartitionAction::Split { partition, at, into }
        })
    }
}
