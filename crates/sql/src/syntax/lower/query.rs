//! SELECT, VALUES and set operations, with their clauses.

use grammar::raw::{self, GroupingSetKind, JoinType, Node, SelectStmt};
use model::{Result, SqlError, SqlState};

use super::expression::type_name;
use super::{
    Kind, Lowering, builtin_name, contents, items, kind, malformed, non_empty, relation_name, required, strings,
};
use crate::ast::{
    Alias, Body, Cte, Distinct, Expr, ExprKind, FromItem, FromSource, GroupingItem, Join, JoinConstraint, Ordering,
    Output, Preserved, Query, Sample, Select, SetOperation, SetOperator, TableFunction, With,
};
use crate::command::Command;
use crate::node_id::Identity;
use crate::refusal::refuse;
use crate::syntax::syntax_error;

/// In a set operation, INTO belongs to the first SELECT.
fn into_clause(select: &SelectStmt) -> Option<&raw::IntoClause> {
    std::iter::successors(Some(select), |select| select.larg.as_deref()).last()?.into_clause.as_deref()
}

impl Lowering<'_> {
    /// `SELECT ... INTO` is another spelling of CREATE TABLE AS.
    pub(super) fn select_statement(&mut self, select: &SelectStmt) -> Result<Command> {
        let Some(into) = into_clause(select) else {
            return Ok(Command::Query(Box::new(self.select_query(select)?)));
        };
        self.into_location = Some(required(&into.rel)?.location);
        let query = self.select_query(select)?;
        self.table_from_query(into, query, false)
    }

    pub(super) fn query(&mut self, node: &Node) -> Result<Query> {
        match kind(node)? {
            Kind::SelectStmt(select) => self.select_query(select),
            _ => Err(SqlError::unsupported("a data-modifying statement inside another")),
        }
    }

    /// The query of a statement in which PostgreSQL calls SELECT INTO unsupported, rather than a syntax error.
    pub(super) fn query_within(&mut self, statement: &str, node: &Node) -> Result<Query> {
        let has_into = matches!(kind(node)?, Kind::SelectStmt(select) if into_clause(select).is_some());
        refuse(has_into, &format!("SELECT INTO in {statement}"))?;
        self.query(node)
    }

    fn select_query(&mut self, select: &SelectStmt) -> Result<Query> {
        check_locking(select)?;
        self.nested(|lowering| {
            let with = lowering.with(&select.with_clause)?;
            let body = if select.larg.is_some() {
                lowering.set_operations(select)?
            } else if select.values_lists.is_empty() {
                Body::Select(lowering.select(select)?)
            } else {
                Body::Values(lowering.rows(&select.values_lists)?)
            };
            let ordering = Ordering {
                order_by: lowering.order_keys(&select.sort_clause)?,
                offset: lowering.optional_expr(&select.limit_offset)?,
                limit: lowering.optional_expr(&select.limit_count)?,
                with_ties: select.limit_option() == raw::LimitOption::WithTies,
            };
            *lowering.ties_lowered.get_or_insert(0) += usize::from(ordering.with_ties);
            Ok(Query { identity: Identity::new(), with, body, ordering })
        })
    }

    /// The grammar forgets the WITH TIES in `(... WITH TIES) OFFSET n`. That of PostgreSQL 15 refuses it.
    pub(super) fn check_no_ties_were_lost(&self) -> Result<()> {
        use grammar::TokenKind::{Row, Rows, Ties, With};
        let is_clause = |words: &&[grammar::Token]| {
            matches!((words[0].kind, words[1].kind, words[2].kind), (Row | Rows, With, Ties))
        };
        if self.ties_lowered.is_some_and(|lowered| lowered < self.text.tokens.windows(3).filter(is_clause).count()) {
            return Err(syntax_error("multiple limit options not allowed"));
        }
        Ok(())
    }

    fn rows(&mut self, nodes: &[Node]) -> Result<Vec<Vec<Expr>>> {
        let mut rows = Vec::with_capacity(nodes.len());
        for row in nodes {
            match self.pieces_in_place_of(row)? {
                None => rows.push(self.exprs(items(row))?),
                Some(pieces) => {
                    for piece in pieces {
                        let Body::Values(more) = piece else { return Err(malformed()) };
                        rows.extend(more);
                    }
                }
            }
        }
        Ok(rows)
    }

    /// If a row of VALUES is the placeholder of a [long list](crate::syntax::long_lists), parses the list's pieces.
    fn pieces_in_place_of(&mut self, row: &Node) -> Result<Option<Vec<Body>>> {
        let [Node { node: Some(Kind::ParamRef(raw::ParamRef { number: 0, location })) }] = items(row) else {
            return Ok(None);
        };
        let list = self.long_lists.iter().find(|list| list.is_at(self.text, *location as usize));
        let Some(list) = list.filter(|_| !self.is_in_piece) else { return Ok(None) };
        let text = self.text;
        let (prefix, pieces) = list.pieces();
        let mut bodies = Vec::new();
        for positions in pieces {
            let sql = format!("{prefix}{}", text.between(positions.clone()));
            self.is_in_piece = true;
            let parsed = grammar::parse(&sql, &text.tokens[positions], |tree| self.query(tree));
            self.is_in_piece = false;
            let query = parsed.inspect_err(|error| self.piece_error = Some(error.clone()))??;
            if !query.ordering.is_empty() {
                return Err(syntax_error("syntax error at or near \"UNION\""));
            }
            bodies.push(query.body);
        }
        Ok(Some(bodies))
    }

    /// Walks down the left side without recursion, so that a chain may be long.
    fn set_operations(&mut self, mut select: &SelectStmt) -> Result<Body> {
        let mut operations = Vec::new();
        loop {
            let operator = match select.op() {
                raw::SetOperation::SetopUnion => SetOperator::Union,
                raw::SetOperation::SetopIntersect => SetOperator::Intersect,
                raw::SetOperation::SetopExcept => SetOperator::Except,
                _ => return Err(malformed()),
            };
            let right = required(&select.rarg)?;
            let pieces = if let [row] = right.values_lists.as_slice() { self.pieces_in_place_of(row)? } else { None };
            match pieces {
                None => operations.push(SetOperation { operator, all: select.all, right: self.select_query(right)? }),
                Some(pieces) => {
                    for piece in pieces.into_iter().rev() {
                        let Body::SetOperations(_, more) = piece else { return Err(malformed()) };
                        operations.extend(more.into_iter().rev());
                    }
                }
            }
            select = required(&select.larg)?;
            let has_own_clauses = select.with_clause.is_some()
                || !select.sort_clause.is_empty()
                || select.limit_offset.is_some()
                || select.limit_count.is_some()
                || !select.locking_clause.is_empty();
            if select.larg.is_none() || has_own_clauses {
                operations.reverse();
                return Ok(Body::SetOperations(Box::new(self.select_query(select)?), operations));
            }
        }
    }

    pub(super) fn with(&mut self, with: &Option<raw::WithClause>) -> Result<Option<With>> {
        let Some(with) = with else { return Ok(None) };
        let ctes = self.each(&with.ctes, |lowering, cte| {
            let cte = contents!(cte, CommonTableExpr)?;
            refuse(cte.search_clause.is_some() || cte.cycle_clause.is_some(), "SEARCH or CYCLE after a WITH query")?;
            Ok(Cte {
                position: lowering.position_at(cte.location),
                alias: Alias { name: cte.ctename.clone(), columns: strings(&cte.aliascolnames)? },
                query: lowering.with_query(required(&cte.ctequery)?)?,
                materialized: match cte.ctematerialized() {
                    raw::CteMaterialize::Always => Some(true),
                    raw::CteMaterialize::Never => Some(false),
                    _ => None,
                },
            })
        })?;
        Ok(Some(With { recursive: with.recursive, ctes }))
    }

    fn with_query(&mut self, node: &Node) -> Result<Query> {
        if !matches!(kind(node)?, Kind::InsertStmt(_) | Kind::UpdateStmt(_) | Kind::DeleteStmt(_)) {
            return self.query(node);
        }
        let Command::Write(write) = self.nested(|lowering| lowering.command_node(node))? else {
            return Err(malformed());
        };
        let ordering = Ordering { order_by: Vec::new(), offset: None, limit: None, with_ties: false };
        Ok(Query { identity: Identity::new(), with: None, body: Body::Write(write), ordering })
    }

    fn select(&mut self, select: &SelectStmt) -> Result<Box<Select>> {
        if let Some(into) = &select.into_clause
            && (Some(required(&into.rel)?.location) != self.into_location || self.is_in_piece)
        {
            return Err(syntax_error("SELECT ... INTO is not allowed here"));
        }
        let distinct = match select.distinct_clause.as_slice() {
            [] => None,
            [Node { node: None }] => Some(Distinct::Rows),
            keys => Some(Distinct::On(self.exprs(keys)?)),
        };
        super::dialect::select(Box::new(Select {
            identity: Identity::new(),
            distinct,
            outputs: self.outputs(&select.target_list)?.into(),
            from: self.each(&select.from_clause, Self::table_reference)?,
            condition: self.optional_expr(&select.where_clause)?,
            group_by: self.each(&select.group_clause, Self::grouping_item)?,
            distinct_sets: select.group_distinct,
            groups_by_all: false,
            having: self.optional_expr(&select.having_clause)?,
            qualify: None,
            windows: self.each(&select.window_clause, |lowering, window| {
                let window = contents!(window, WindowDef)?;
                Ok((window.name.clone(), lowering.window(window)?))
            })?,
            locks_rows: !select.locking_clause.is_empty(),
        }))
    }

    pub(super) fn outputs(&mut self, targets: &[Node]) -> Result<Vec<Output>> {
        let outputs = self.each(targets, |lowering, target| {
            let target = contents!(target, ResTarget)?;
            Ok(Output {
                expr: lowering.expr(required(&target.val)?)?,
                alias: non_empty(&target.name),
                excluded: Vec::new(),
            })
        });
        super::dialect::outputs(outputs?)
    }

    fn grouping_item(&mut self, node: &Node) -> Result<GroupingItem> {
        let Kind::GroupingSet(set) = kind(node)? else { return self.grouping_keys(node).map(GroupingItem::Keys) };
        self.nested(|lowering| match set.kind() {
            GroupingSetKind::GroupingSetEmpty => Ok(GroupingItem::Keys(ExprKind::Row(Vec::new()).into())),
            GroupingSetKind::GroupingSetRollup => {
                lowering.each(&set.content, Self::grouping_keys).map(GroupingItem::Rollup)
            }
            GroupingSetKind::GroupingSetCube => {
                lowering.each(&set.content, Self::grouping_keys).map(GroupingItem::Cube)
            }
            GroupingSetKind::GroupingSetSets => {
                lowering.each(&set.content, Self::grouping_item).map(GroupingItem::Sets)
            }
            _ => Err(malformed()),
        })
    }

    /// `(a, b)` is two keys, but `ROW(a, b)` is one.
    fn grouping_keys(&mut self, node: &Node) -> Result<Expr> {
        let Kind::RowExpr(row) = kind(node)? else { return self.expr(node) };
        refuse(row.row_format() == raw::CoercionForm::CoerceExplicitCall, "ROW(...) as a grouping key")?;
        self.nested(|lowering| lowering.each(&row.args, Self::grouping_keys)).map(|keys| ExprKind::Row(keys).into())
    }

    pub(super) fn table_reference(&mut self, node: &Node) -> Result<FromItem> {
        let (source, given) = match kind(node)? {
            Kind::RangeVar(relation) if let Some(moment) = self.take_moment(relation) => {
                let read = crate::ast::PastRead { name: relation_name(relation), only: !relation.inh, moment };
                (FromSource::Past(Box::new(read)), &relation.alias)
            }
            Kind::RangeVar(relation) => {
                (FromSource::Named { name: relation_name(relation), only: !relation.inh }, &relation.alias)
            }
            Kind::RangeSubselect(subquery) => {
                let query = Box::new(self.query(required(&subquery.subquery)?)?);
                (FromSource::Subquery { query, lateral: subquery.lateral }, &subquery.alias)
            }
            Kind::RangeFunction(function) => (self.table_function(function)?, &function.alias),
            Kind::JoinExpr(join) => (FromSource::Join(self.nested(|lowering| lowering.join(join))?), &join.alias),
            Kind::RangeTableSample(sample) => (FromSource::Sample(self.sample(sample)?), &None),
            _ => return Err(SqlError::unsupported("this kind of FROM item")),
        };
        Ok(FromItem { identity: Identity::at(self.position_of(node)), source, alias: alias(given)? })
    }

    /// The FOR SYSTEM_TIME that stood after a table's name, or after its alias.
    fn take_moment(&mut self, relation: &raw::RangeVar) -> Option<crate::ast::Expr> {
        if self.extensions.moments.is_empty() || self.is_in_piece {
            return None;
        }
        let after_name = self.text.position_at(relation.location) + 2 * relation_name(relation).len() - 1;
        let alias_tokens =
            relation.alias.as_ref().map_or(0, |_| 1 + usize::from(self.text.has_words(after_name, "as")));
        let is_its = |location| [after_name, after_name + alias_tokens].contains(&self.text.position_at(location));
        let position = self.extensions.moments.iter().position(|(location, _)| is_its(*location))?;
        Some(self.extensions.moments.remove(position).1)
    }

    fn table_function(&mut self, function: &raw::RangeFunction) -> Result<FromSource> {
        let [only] = function.functions.as_slice() else {
            return Err(SqlError::unsupported("ROWS FROM with several functions"));
        };
        let [call, columns] = items(only) else { return Err(malformed()) };
        refuse(columns.node.is_some(), "a column definition list inside ROWS FROM")?;
        let definitions = self.each(&function.coldeflist, |_, column| {
            let column = contents!(column, ColumnDef)?;
            refuse(column.coll_clause.is_some(), "COLLATE in a column definition list")?;
            Ok((column.colname.clone(), type_name(required(&column.type_name)?)?))
        })?;
        match self.expr(call)?.kind {
            ExprKind::Call(call) if call.aggregate_syntax().is_none() => Ok(FromSource::Function(TableFunction {
                identity: Identity::new(),
                name: call.name,
                is_built_in: call.is_built_in,
                args: call.args,
                with_ordinality: function.ordinality,
                definitions,
            })),
            _ => Err(SqlError::unsupported("this kind of FROM item")),
        }
    }

    fn sample(&mut self, sample: &raw::RangeTableSample) -> Result<Box<Sample>> {
        let method = builtin_name(&sample.method)?;
        if !matches!(method.as_str(), "bernoulli" | "system") {
            return Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("tablesample method {method} does not exist"),
            ));
        }
        let [percentage] = sample.args.as_slice() else {
            let message = format!("tablesample method {method} requires 1 argument, not {}", sample.args.len());
            return Err(SqlError::new(SqlState::INVALID_TABLESAMPLE_ARGUMENT, message));
        };
        Ok(Box::new(Sample {
            table: self.table_reference(required(&sample.relation)?)?,
            method,
            percentage: self.expr(percentage)?,
            seed: self.optional_expr(&sample.repeatable)?,
        }))
    }

    fn join(&mut self, join: &raw::JoinExpr) -> Result<Box<Join>> {
        let left = self.table_reference(required(&join.larg)?)?;
        let right = self.table_reference(required(&join.rarg)?)?;
        let preserved = match join.jointype() {
            JoinType::JoinInner => Preserved::Neither,
            JoinType::JoinLeft => Preserved::Left,
            JoinType::JoinRight => Preserved::Right,
            JoinType::JoinFull => Preserved::Both,
            _ => return Err(malformed()),
        };
        let constraint = match self.optional_expr(&join.quals)? {
            Some(condition) => JoinConstraint::On(condition),
            None if join.is_natural => JoinConstraint::Natural,
            None if join.using_clause.is_empty() => JoinConstraint::Cross,
            None => JoinConstraint::Using {
                columns: strings(&join.using_clause)?,
                alias: join.join_using_alias.as_ref().map(|alias| alias.aliasname.clone()),
            },
        };
        super::dialect::join(Box::new(Join {
            identity: Identity::new(),
            left,
            right,
            preserved,
            constraint,
            is_as_of: false,
        }))
    }
}

pub(super) fn alias(alias: &Option<raw::Alias>) -> Result<Option<Alias>> {
    alias
        .as_ref()
        .map(|alias| Ok(Alias { name: alias.aliasname.clone(), columns: strings(&alias.colnames)? }))
        .transpose()
}

fn check_locking(select: &SelectStmt) -> Result<()> {
    let is_plain = select.larg.is_none()
        && select.values_lists.is_empty()
        && select.distinct_clause.is_empty()
        && select.group_clause.is_empty()
        && select.having_clause.is_none();
    for clause in &select.locking_clause {
        let clause = contents!(clause, LockingClause)?;
        refuse(!is_plain, "FOR UPDATE or FOR SHARE with DISTINCT, grouping, VALUES or a set operation")?;
        refuse(!clause.locked_rels.is_empty(), "FOR UPDATE OF or FOR SHARE OF")?;
        refuse(clause.wait_policy() != raw::LockWaitPolicy::LockWaitBlock, "NOWAIT or SKIP LOCKED")?;
    }
    Ok(())
}
