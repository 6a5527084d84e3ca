//! Lists every statement and expression of a body, with what becomes of its result.

use model::Result;
use sql::{BodyPart, Parsed, Repetition};

use crate::program::{Block, CASE_SUBJECT, Declared, Iteration, Source, Statement, Step};

pub(crate) fn parts_of(block: &Block) -> Result<Vec<BodyPart>> {
    let mut lister = Lister { parts: Vec::new(), pending: Vec::new(), repetition: Repetition::Once };
    lister.block(block)?;
    while let Some((steps, repetition)) = lister.pending.pop() {
        for step in steps {
            lister.repetition = repetition;
            lister.statement(&step.statement)?;
        }
    }
    Ok(lister.parts)
}

struct Lister<'a> {
    parts: Vec<BodyPart>,
    pending: Vec<(&'a [Step], Repetition)>,
    repetition: Repetition,
}

impl<'a> Lister<'a> {
    fn add<'n>(&mut self, source: Option<&Parsed>, targets: impl IntoIterator<Item = &'n String>, is_condition: bool) {
        let targets = targets.into_iter().cloned().collect();
        self.parts.push(BodyPart { source: source.cloned(), targets, is_condition, repetition: self.repetition });
    }

    fn results<'p>(&mut self, results: impl IntoIterator<Item = &'p Parsed>) {
        results.into_iter().for_each(|result| self.add(Some(result), [], false));
    }

    fn conditions<'p>(&mut self, conditions: impl IntoIterator<Item = &'p Parsed>) {
        conditions.into_iter().for_each(|condition| self.add(Some(condition), [], true));
    }

    fn source<'n>(&mut self, source: &Source, targets: impl IntoIterator<Item = &'n String>) {
        match source {
            Source::Static(statement) => self.add(Some(statement), targets, false),
            Source::Dynamic { text, using } => {
                self.conditions(using.iter().chain([text]));
                self.add(None, targets, false);
            }
        }
    }

    fn steps(&mut self, steps: &'a [Step]) {
        self.pending.push((steps, self.repetition));
    }

    fn block(&mut self, block: &'a Block) -> Result<()> {
        for declaration in &block.declarations {
            let name = [&declaration.name];
            declaration.default.iter().for_each(|default| self.add(Some(default), name, false));
            match &declaration.kind {
                Declared::Cursor(Some(query)) => self.add(Some(query), name, false),
                // Either name may be given what the other then has.
                Declared::Alias(other) => self.add(None, other.iter().chain(name), false),
                Declared::AliasForParameter(number) => {
                    self.add(sql::parse(&format!("SELECT ${number}"))?.first(), name, false)
                }
                _ => {}
            }
        }
        self.steps(&block.body);
        block.handlers.iter().for_each(|handler| self.steps(&handler.body));
        Ok(())
    }

    fn statement(&mut self, statement: &'a Statement) -> Result<()> {
        match statement {
            Statement::Block(block) => self.block(block)?,
            Statement::Assign { target, index, value } => {
                index.iter().chain([value]).for_each(|part| self.add(Some(part), target, false));
            }
            Statement::Choose { subject, branches, otherwise } => {
                subject.iter().for_each(|subject| self.add(Some(subject), [&CASE_SUBJECT.to_owned()], true));
                self.conditions(branches.iter().map(|(condition, _)| condition));
                branches.iter().map(|(_, steps)| steps).chain(otherwise).for_each(|steps| self.steps(steps));
            }
            Statement::Loop { kind, body, .. } => {
                self.iteration(kind);
                self.steps(body);
            }
            Statement::Jump { condition, .. } => self.conditions(condition),
            Statement::Return(returned) | Statement::ReturnNext(returned) => {
                self.results(returned.iter().map(|returned| &returned.value));
            }
            Statement::ReturnQuery(source) => self.source(source, []),
            Statement::ReturnFirstRow(query) | Statement::Perform(query) => self.results([query]),
            Statement::Raise(raise) => self.results(raise.options.iter().map(|(_, value)| value).chain(&raise.message)),
            Statement::Assert { condition, message } => {
                self.conditions([condition]);
                self.results(message);
            }
            Statement::Run { source, into } => self.source(source, into.iter().flat_map(|it| &it.targets).flatten()),
            Statement::Call { statement, targets } => {
                self.add(Some(statement), targets.iter().flatten().flatten(), false);
            }
            Statement::Diagnostics { items, .. } => self.add(None, items.iter().flat_map(|(target, _)| target), false),
            Statement::Open { cursor, source } => source.iter().for_each(|source| self.source(source, cursor)),
            Statement::Fetch { targets, .. } => self.add(None, targets.iter().flatten(), false),
            Statement::RaiseAgain | Statement::Close(_) | Statement::EndTransaction { .. } | Statement::Nothing => {}
        }
        Ok(())
    }

    /// Leaves the repetition that the loop's body has.
    fn iteration(&mut self, iteration: &Iteration) {
        match iteration {
            Iteration::Forever | Iteration::While(_) => {}
            Iteration::Range { variable, from, to, by, .. } => {
                [from, to].into_iter().chain(by).for_each(|bound| self.add(Some(bound), [variable], true));
            }
            Iteration::Elements { target, array } => self.add(Some(array), target, true),
            Iteration::Rows { targets, source } => self.source(source, targets.iter().flatten()),
            Iteration::Cursor { record, .. } => self.add(None, [record], false),
        }
        let is_over_rows = matches!(iteration, Iteration::Rows { .. } | Iteration::Cursor { .. });
        self.repetition = self.repetition.max(if is_over_rows { Repetition::ForEachRow } else { Repetition::InLoop });
        if let Iteration::While(condition) = iteration {
            self.conditions([condition]);
        }
    }
}
