//! The constructs that hold statements: blocks with their declarations and handlers, IF, CASE and the loops.

use grammar::{syntax_error, too_complex};
use model::catalog::Routine;
use model::{Result, SqlError};
use sql::NameConflict;

use super::statements::{self, source, sqlstate};
use super::tokens::{Tokens, statement};
use crate::conditions::state_named;
use crate::program::*;

const MAX_NESTING: usize = 64;

struct Parser<'a> {
    tokens: Tokens<'a>,
    routine: &'a Routine,
    /// The blocks and loops around the position, each with its label and whether it is a loop.
    enclosing: Vec<(Option<String>, bool)>,
    depth: usize,
}

pub(super) fn program(routine: &Routine) -> Result<Program> {
    let mut parser = Parser { tokens: Tokens::new(&routine.body)?, routine, enclosing: Vec::new(), depth: 0 };
    let mut on_conflict = None;
    while parser.tokens.eat("#") {
        on_conflict = match (parser.tokens.identifier()?.as_str(), parser.tokens.identifier()?.as_str()) {
            ("variable_conflict", "error") => Some(NameConflict::Error),
            ("variable_conflict", "use_column") => Some(NameConflict::UseColumn),
            ("variable_conflict", "use_variable") => Some(NameConflict::UseVariable),
            (option, _) => return Err(SqlError::unsupported(format!("#{option} with this value"))),
        };
    }
    let label = parser.label()?;
    let block = parser.block(label)?;
    parser.tokens.eat(";");
    if parser.tokens.next_word().is_empty() {
        Ok(Program { block, on_conflict })
    } else {
        Err(parser.tokens.unexpected())
    }
}

impl Parser<'_> {
    fn label(&mut self) -> Result<Option<String>> {
        if !self.tokens.eat("<<") {
            return Ok(None);
        }
        let label = self.tokens.identifier()?;
        self.tokens.expect(">>").map(|()| Some(label))
    }

    fn end_label(&mut self, label: Option<&str>) -> Result<()> {
        if self.tokens.sees_any(&[";", ""]) {
            return Ok(());
        }
        match self.tokens.identifier()? {
            written if label == Some(&written) => Ok(()),
            written => Err(syntax_error(format!("end label \"{written}\" differs from block's label"))),
        }
    }

    fn block(&mut self, label: Option<String>) -> Result<Block> {
        let mut declarations: Vec<Declaration> = Vec::new();
        if self.tokens.eat("declare") {
            while !self.tokens.sees("begin") {
                if self.tokens.eat("declare") {
                    continue;
                }
                let new = declaration(&mut self.tokens)?;
                if declarations.iter().any(|old| old.name == new.name) {
                    return Err(syntax_error(format!("duplicate declaration at or near \"{}\"", new.name)));
                }
                declarations.push(new);
            }
        }
        self.tokens.expect("begin")?;
        self.enclosing.push((label.clone(), false));
        let body = self.steps()?;
        let mut handlers = Vec::new();
        if self.tokens.eat("exception") {
            while handlers.is_empty() || self.tokens.sees("when") {
                self.tokens.expect("when")?;
                let mut conditions = vec![condition(&mut self.tokens)?];
                while self.tokens.eat("or") {
                    conditions.push(condition(&mut self.tokens)?);
                }
                self.tokens.expect("then")?;
                handlers.push(Handler { conditions, body: self.steps()? });
            }
        }
        self.enclosing.pop();
        self.tokens.expect("end")?;
        self.end_label(label.as_deref())?;
        Ok(Block { label, declarations, body, handlers })
    }

    fn steps(&mut self) -> Result<Vec<Step>> {
        if self.depth >= MAX_NESTING {
            return Err(too_complex());
        }
        self.depth += 1;
        let mut steps = Vec::new();
        while !self.tokens.sees_any(&["end", "else", "elsif", "elseif", "when", "exception", ""]) {
            let line = self.tokens.line();
            let statement = stacker::maybe_grow(256 << 10, 2 << 20, || self.statement())?;
            steps.push(Step { line, statement });
            self.tokens.expect(";")?;
        }
        self.depth -= 1;
        Ok(steps)
    }

    fn statement(&mut self) -> Result<Statement> {
        let label = self.label()?;
        if self.tokens.sees_any(&["declare", "begin"]) {
            self.block(label).map(Statement::Block)
        } else if self.tokens.sees_any(&["loop", "while", "for", "foreach"]) {
            self.repetition(label)
        } else if label.is_some() {
            Err(self.tokens.unexpected())
        } else if self.tokens.eat("if") {
            self.if_statement()
        } else if self.tokens.eat("case") {
            self.case_statement()
        } else if self.tokens.sees_any(&["exit", "continue"]) && !statements::is_assignment(&self.tokens) {
            self.jump()
        } else {
            statements::simple(&mut self.tokens, self.routine)
        }
    }

    fn if_statement(&mut self) -> Result<Statement> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.tokens.eat("elsif") || self.tokens.eat("elseif") {
            let condition = self.tokens.expression(&["then"])?;
            self.tokens.expect("then")?;
            branches.push((condition, self.steps()?));
        }
        let otherwise = Some(if self.tokens.eat("else") { self.steps()? } else { Vec::new() });
        self.tokens.expect("end if").map(|()| Statement::Choose { subject: None, branches, otherwise })
    }

    fn case_statement(&mut self) -> Result<Statement> {
        let subject = (!self.tokens.sees("when")).then(|| self.tokens.expression(&["when"])).transpose()?;
        let mut branches = Vec::new();
        while branches.is_empty() || self.tokens.sees("when") {
            self.tokens.expect("when")?;
            let span = self.tokens.until(&["then"])?;
            let condition = match subject {
                Some(_) => statement(&format!("SELECT \"{CASE_SUBJECT}\" IN ({})", self.tokens.text_of(&span)))?,
                None => self.tokens.expression_of(&span)?,
            };
            self.tokens.expect("then")?;
            branches.push((condition, self.steps()?));
        }
        let otherwise = self.tokens.eat("else").then(|| self.steps()).transpose()?;
        self.tokens.expect("end case").map(|()| Statement::Choose { subject, branches, otherwise })
    }

    fn repetition(&mut self, label: Option<String>) -> Result<Statement> {
        let kind = iteration(&mut self.tokens)?;
        self.tokens.expect("loop")?;
        self.enclosing.push((label.clone(), true));
        let body = self.steps()?;
        self.enclosing.pop();
        self.tokens.expect("end loop")?;
        self.end_label(label.as_deref())?;
        Ok(Statement::Loop { label, kind, body })
    }

    fn jump(&mut self) -> Result<Statement> {
        let continues = self.tokens.identifier()? == "continue";
        let label = (!self.tokens.sees_any(&["when", ";"])).then(|| self.tokens.identifier()).transpose()?;
        let is_target =
            |(own, is_loop): &&(Option<String>, bool)| if label.is_some() { *own == label } else { *is_loop };
        if !self.enclosing.iter().rfind(is_target).is_some_and(|(_, is_loop)| *is_loop || !continues) {
            return Err(syntax_error("EXIT or CONTINUE has no loop or block to leave"));
        }
        let condition = self.tokens.eat("when").then(|| self.tokens.expression(&[])).transpose()?;
        Ok(Statement::Jump { label, continues, condition })
    }
}

fn iteration(tokens: &mut Tokens) -> Result<Iteration> {
    if tokens.eat("while") {
        return tokens.expression(&["loop"]).map(Iteration::While);
    }
    if tokens.eat("foreach") {
        let target = tokens.name()?;
        if !tokens.eat("in array") {
            return Err(SqlError::unsupported("this form of FOREACH"));
        }
        return Ok(Iteration::Elements { target, array: tokens.expression(&["loop"])? });
    }
    if !tokens.eat("for") {
        return Ok(Iteration::Forever);
    }
    let targets = tokens.list(Tokens::name)?;
    let only_target = || match targets.as_slice() {
        [name] if name.len() == 1 => Ok(name[0].clone()),
        _ => Err(syntax_error("this FOR loop must have only one target variable")),
    };
    tokens.expect("in")?;
    if !tokens.sees("execute") && tokens.has_at(tokens.find(&["..", "loop"])?, "..") {
        let is_reversed = tokens.eat("reverse");
        let from = tokens.expression(&[".."])?;
        tokens.expect("..")?;
        let to = tokens.expression(&["by", "loop"])?;
        let by = tokens.eat("by").then(|| tokens.expression(&["loop"])).transpose()?;
        return Ok(Iteration::Range { variable: only_target()?, from, to: Box::new(to), by, is_reversed });
    }
    if tokens.as_name(&(tokens.position..tokens.find(&["loop"])?)).is_some() {
        return Ok(Iteration::Cursor { record: only_target()?, cursor: tokens.name()? });
    }
    Ok(Iteration::Rows { source: source(tokens, &["loop"])?, targets })
}

fn condition(tokens: &mut Tokens) -> Result<Condition> {
    match tokens.identifier()?.as_str() {
        "others" => Ok(Condition::Others),
        "sqlstate" => sqlstate(tokens).map(Condition::State),
        name => state_named(name).map(Condition::State),
    }
}

fn declaration(tokens: &mut Tokens) -> Result<Declaration> {
    let name = tokens.identifier()?;
    let is_constant = tokens.eat("constant");
    let kind = if tokens.eat("alias for") {
        match tokens.next_word().strip_prefix('$').and_then(|number| number.parse().ok()) {
            Some(number) => {
                tokens.position += 1;
                Declared::AliasForParameter(number)
            }
            None => Declared::Alias(tokens.name()?),
        }
    } else if tokens.eat("cursor") || tokens.eat("no scroll cursor") || tokens.eat("scroll cursor") {
        if !(tokens.eat("for") || tokens.eat("is")) {
            return Err(SqlError::unsupported("a cursor with arguments"));
        }
        let query = tokens.until(&[])?;
        Declared::Cursor(Some(statement(tokens.text_of(&query))?))
    } else {
        declared_type(tokens)?
    };
    let is_not_null = tokens.eat("not null");
    let has_default = tokens.eat(":=") || tokens.eat("=") || tokens.eat("default");
    let default = has_default.then(|| tokens.expression(&[])).transpose()?;
    if is_not_null && !has_default {
        let message = format!("variable \"{name}\" must have a default value, since it's declared NOT NULL");
        return Err(SqlError::new(model::SqlState::NULL_VALUE_NOT_ALLOWED, message));
    }
    tokens.expect(";").map(|()| Declaration { name, kind, is_constant, is_not_null, default })
}

fn declared_type(tokens: &mut Tokens) -> Result<Declared> {
    let span = tokens.until(&["not", ":=", "=", "default", "collate"])?;
    if tokens.sees("collate") || tokens.has_at(span.start, "scroll cursor") {
        return Err(SqlError::unsupported("a variable with COLLATE or SCROLL"));
    }
    Ok(match tokens.name_at(span.start) {
        Some((name, end)) if end + 2 == span.end && tokens.has_at(end, "% type") => Declared::TypeOf(name),
        Some((name, end)) if end + 2 == span.end && tokens.has_at(end, "% rowtype") => Declared::RowOf(name),
        Some((name, end)) if end == span.end && name == ["record"] => Declared::Record,
        Some((name, end)) if end == span.end && name == ["refcursor"] => Declared::Cursor(None),
        _ => Declared::Type(tokens.text_of(&span).to_owned(), tokens.as_name(&span)),
    })
}
