//! Expressions, types and windows.

use std::sync::Arc;

use grammar::raw::a_const::Val;
use grammar::raw::{self, AExprKind, BoolExprType, BoolTestType, Node, SqlValueFunctionOp, SubLinkType};
use model::{Position, Result, SqlError};
use plan::{FrameExclusion, FrameUnits};

use super::{Kind, Lowering, builtin_name, contents, items, kind, malformed, non_empty, required, string, strings};
use crate::ast::{
    Access, Call, Expr, ExprKind, Frame, FrameBound, Literal, OrderKey, Over, QuantifiedSet, TypeName, Window,
};
use crate::blame::blame;
use crate::node_id::Identity;
use crate::refusal::refuse;
use crate::syntax::syntax_error;
use crate::type_name::{by_name, check_collation, missing_type, resolve};

/// The bits of a window's `frame_options`. Each bit about the start of a frame is followed by its like for the end.
mod frame_option {
    pub const GIVEN: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub const START_CURRENT_ROW: i32 = 0x200;
    pub const START_PRECEDING: i32 = 0x800;
    pub const START_FOLLOWING: i32 = 0x2000;
    pub const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
    pub const EXCLUDE_GROUP: i32 = 0x10000;
    pub const EXCLUDE_TIES: i32 = 0x20000;
}

impl Lowering<'_> {
    pub(super) fn expr(&mut self, node: &Node) -> Result<Expr> {
        let position = self.position_of(node);
        let kind = self.nested(|lowering| lowering.expr_node(node)).map_err(|error| blame(position, error))?;
        Ok(Expr::at(position, kind))
    }

    /// A [`type_name`] that its errors point at.
    pub(super) fn located_type(&self, name: &raw::TypeName) -> Result<TypeName> {
        Ok(TypeName { position: self.position_at(name.location), ..type_name(name)? })
    }

    pub(super) fn exprs(&mut self, nodes: &[Node]) -> Result<Vec<Expr>> {
        self.each(nodes, Self::expr)
    }

    pub(super) fn optional_expr(&mut self, node: &Option<Box<Node>>) -> Result<Option<Expr>> {
        node.as_deref().map(|node| self.expr(node)).transpose()
    }

    fn operand(&mut self, node: &Option<Box<Node>>) -> Result<Box<Expr>> {
        self.expr(required(node)?).map(Box::new)
    }

    fn cast(&mut self, cast: &raw::TypeCast) -> Result<ExprKind> {
        let operand = self.operand(&cast.arg)?;
        let target = self.located_type(required(&cast.type_name)?)?;
        // Unlike PostgreSQL, the library reads `date $1` as a cast, with no location. After any other name an operator is missing.
        if let ExprKind::Parameter(number) = operand.kind
            && cast.location < 0
            && resolve(&target).is_err_and(|error| missing_type(&error).is_some())
        {
            return Err(syntax_error(format!("syntax error at or near \"${number}\"")));
        }
        Ok(ExprKind::Cast(operand, Box::new(target)))
    }

    fn expr_node(&mut self, node: &Node) -> Result<ExprKind> {
        Ok(match kind(node)? {
            Kind::ColumnRef(column) => self.column(column)?,
            Kind::AConst(constant) => ExprKind::Literal(literal(constant)?),
            Kind::ParamRef(parameter) => ExprKind::Parameter(parameter.number),
            Kind::SetToDefault(_) => ExprKind::Default,
            Kind::TypeCast(cast) => self.cast(cast)?,
            Kind::CollateClause(collate) => {
                let name = strings(&collate.collname)?;
                check_collation(&name)?;
                ExprKind::Collate(self.operand(&collate.arg)?, name.last().cloned().unwrap_or_default())
            }
            Kind::AExpr(operation) => self.operation(operation)?,
            Kind::BoolExpr(logic) => match (logic.boolop(), logic.args.as_slice()) {
                (BoolExprType::AndExpr, args) => ExprKind::And(self.exprs(args)?),
                (BoolExprType::OrExpr, args) => ExprKind::Or(self.exprs(args)?),
                (BoolExprType::NotExpr, [operand]) => ExprKind::Not(Box::new(self.expr(operand)?)),
                _ => return Err(malformed()),
            },
            Kind::NullTest(test) => {
                let negated = test.nulltesttype() == raw::NullTestType::IsNotNull;
                ExprKind::IsNull { operand: self.operand(&test.arg)?, negated }
            }
            Kind::BooleanTest(test) => self.truth_test(test)?,
            Kind::CaseExpr(case) => self.case(case)?,
            Kind::SubLink(link) => self.subquery(link)?,
            Kind::AArrayExpr(array) => ExprKind::Array(self.exprs(&array.elements)?),
            Kind::RowExpr(row) => ExprKind::Row(self.exprs(&row.args)?),
            Kind::AIndirection(path) => {
                ExprKind::Access(self.operand(&path.arg)?, self.each(&path.indirection, Self::access)?)
            }
            Kind::FuncCall(call) => self.call(call)?,
            Kind::CoalesceExpr(call) => plain_call("coalesce", self.exprs(&call.args)?),
            Kind::MinMaxExpr(call) if call.op() == raw::MinMaxOp::IsLeast => {
                plain_call("least", self.exprs(&call.args)?)
            }
            Kind::MinMaxExpr(call) => plain_call("greatest", self.exprs(&call.args)?),
            Kind::SqlvalueFunction(function) => value_function(function)?,
            Kind::GroupingFunc(call) => ExprKind::Grouping(self.exprs(&call.args)?),
            Kind::NamedArgExpr(named) => ExprKind::NamedArgument(named.name.clone(), self.operand(&named.arg)?),
            Kind::CurrentOfExpr(_) => return Err(SqlError::unsupported("WHERE CURRENT OF")),
            Kind::XmlExpr(_) | Kind::XmlSerialize(_) => return Err(SqlError::unsupported("XML")),
            _ => return Err(SqlError::unsupported("this kind of expression")),
        })
    }

    fn column(&self, column: &raw::ColumnRef) -> Result<ExprKind> {
        if let [qualifier @ .., Node { node: Some(Kind::AStar(_)) }] = column.fields.as_slice() {
            return strings(qualifier).map(ExprKind::Star);
        }
        strings(&column.fields).map(ExprKind::Column)
    }

    fn operation(&mut self, operation: &raw::AExpr) -> Result<ExprKind> {
        use AExprKind::*;
        let operator = builtin_name(&operation.name)?;
        let Some(left) = self.optional_expr(&operation.lexpr)?.map(Box::new) else {
            return Ok(ExprKind::Prefix(operator, self.operand(&operation.rexpr)?));
        };
        let right = required(&operation.rexpr)?;
        Ok(match operation.kind() {
            AexprOp | AexprLike | AexprIlike | AexprSimilar => {
                ExprKind::Infix(left, operator, Box::new(self.expr(right)?))
            }
            kind @ (AexprOpAny | AexprOpAll) => {
                let set = QuantifiedSet::Array(Box::new(self.expr(right)?));
                ExprKind::Quantified { value: left, operator, set, all: kind == AexprOpAll }
            }
            kind @ (AexprDistinct | AexprNotDistinct) => {
                ExprKind::IsDistinct { left, right: Box::new(self.expr(right)?), negated: kind == AexprNotDistinct }
            }
            AexprNullif => plain_call("nullif", vec![*left, self.expr(right)?]),
            AexprIn => ExprKind::InList { value: left, items: self.exprs(items(right))?, negated: operator == "<>" },
            kind @ (AexprBetween | AexprNotBetween | AexprBetweenSym | AexprNotBetweenSym) => {
                let [low, high] = items(right) else { return Err(malformed()) };
                ExprKind::Between {
                    value: left,
                    low: Box::new(self.expr(low)?),
                    high: Box::new(self.expr(high)?),
                    symmetric: matches!(kind, AexprBetweenSym | AexprNotBetweenSym),
                    negated: matches!(kind, AexprNotBetween | AexprNotBetweenSym),
                }
            }
            Undefined => return Err(malformed()),
        })
    }

    fn truth_test(&mut self, test: &raw::BooleanTest) -> Result<ExprKind> {
        let (value, negated) = match test.booltesttype() {
            BoolTestType::IsTrue => (Some(true), false),
            BoolTestType::IsNotTrue => (Some(true), true),
            BoolTestType::IsFalse => (Some(false), false),
            BoolTestType::IsNotFalse => (Some(false), true),
            BoolTestType::IsUnknown => (None, false),
            BoolTestType::IsNotUnknown => (None, true),
            BoolTestType::Undefined => return Err(malformed()),
        };
        Ok(ExprKind::IsTruth { operand: self.operand(&test.arg)?, value, negated })
    }

    fn case(&mut self, case: &raw::CaseExpr) -> Result<ExprKind> {
        let operand = self.optional_expr(&case.arg)?.map(Box::new);
        let branches = self.each(&case.args, |lowering, branch| {
            let branch = contents!(branch, CaseWhen)?;
            Ok((lowering.expr(required(&branch.expr)?)?, lowering.expr(required(&branch.result)?)?))
        })?;
        Ok(ExprKind::Case { operand, branches, otherwise: self.optional_expr(&case.defresult)?.map(Box::new) })
    }

    fn subquery(&mut self, link: &raw::SubLink) -> Result<ExprKind> {
        let query = Arc::new(self.query(required(&link.subselect)?)?);
        Ok(match link.sub_link_type() {
            SubLinkType::ExistsSublink => ExprKind::Exists(query),
            SubLinkType::ExprSublink => ExprKind::Subquery(query),
            SubLinkType::ArraySublink => ExprKind::ArraySubquery(query),
            kind @ (SubLinkType::AnySublink | SubLinkType::AllSublink) => ExprKind::Quantified {
                value: self.operand(&link.testexpr)?,
                operator: if link.oper_name.is_empty() { "=".to_owned() } else { builtin_name(&link.oper_name)? },
                set: QuantifiedSet::Query(query),
                all: kind == SubLinkType::AllSublink,
            },
            _ => return Err(malformed()),
        })
    }

    fn access(&mut self, step: &Node) -> Result<Access> {
        Ok(match kind(step)? {
            Kind::AIndices(indices) if indices.is_slice => {
                Access::Slice(self.optional_expr(&indices.lidx)?, self.optional_expr(&indices.uidx)?)
            }
            Kind::AIndices(indices) => Access::Index(self.expr(required(&indices.uidx)?)?),
            Kind::AStar(_) => Access::AllFields(Identity::new()),
            _ => Access::Field(string(step)?, Identity::new()),
        })
    }

    pub(super) fn call(&mut self, call: &raw::FuncCall) -> Result<ExprKind> {
        let mut lowered = Call {
            identity: Identity::at(self.position_at(call.location)),
            name: builtin_name(&call.funcname)?,
            is_built_in: matches!(strings(&call.funcname)?.as_slice(), [schema, _] if schema == "pg_catalog"),
            is_sql_syntax: call.funcformat() == raw::CoercionForm::CoerceSqlSyntax,
            args: self.exprs(&call.args)?,
            star: call.agg_star,
            distinct: call.agg_distinct,
            order_by: self.order_keys(&call.agg_order)?,
            within_group: Vec::new(),
            filter: self.optional_expr(&call.agg_filter)?,
            ignores_nulls: false,
            over: None,
        };
        if call.func_variadic {
            let array = lowered.args.pop().ok_or_else(malformed)?;
            lowered.args.push(ExprKind::Variadic(Box::new(array)).into());
        }
        if call.agg_within_group {
            lowered.within_group = std::mem::take(&mut lowered.order_by);
        }
        if let Some(over) = &call.over {
            lowered.over = Some(match non_empty(&over.name) {
                Some(name) => Over::Named(name, self.position_at(over.location)),
                None => Over::Defined(self.window(over)?),
            });
        }
        super::dialect::call(lowered)
    }

    pub(super) fn order_keys(&mut self, keys: &[Node]) -> Result<Vec<OrderKey>> {
        self.each(keys, |lowering, key| {
            let key = contents!(key, SortBy)?;
            let descending = match key.sortby_dir() {
                raw::SortByDir::SortbyUsing => match builtin_name(&key.use_op)?.as_str() {
                    "<" => false,
                    ">" => true,
                    other => return Err(SqlError::unsupported(format!("ORDER BY ... USING {other}"))),
                },
                direction => direction == raw::SortByDir::SortbyDesc,
            };
            let nulls_first = match key.sortby_nulls() {
                raw::SortByNulls::SortbyNullsFirst => true,
                raw::SortByNulls::SortbyNullsLast => false,
                _ => descending,
            };
            Ok(OrderKey { expr: lowering.expr(required(&key.node)?)?, descending, nulls_first })
        })
    }

    pub(super) fn window(&mut self, window: &raw::WindowDef) -> Result<Window> {
        let has_frame = window.frame_options & frame_option::GIVEN != 0;
        Ok(Window {
            position: self.position_at(window.location),
            base: non_empty(&window.refname),
            partition_by: self.exprs(&window.partition_clause)?.into(),
            order_by: self.order_keys(&window.order_clause)?.into(),
            frame: has_frame.then(|| self.frame(window)).transpose()?.map(Arc::new),
        })
    }

    fn frame(&mut self, window: &raw::WindowDef) -> Result<Frame> {
        let has = |option: i32| window.frame_options & option != 0;
        let units = match () {
            _ if has(frame_option::ROWS) => FrameUnits::Rows,
            _ if has(frame_option::GROUPS) => FrameUnits::Groups,
            _ => FrameUnits::Range,
        };
        let exclusion = match () {
            _ if has(frame_option::EXCLUDE_CURRENT_ROW) => FrameExclusion::CurrentRow,
            _ if has(frame_option::EXCLUDE_GROUP) => FrameExclusion::Group,
            _ if has(frame_option::EXCLUDE_TIES) => FrameExclusion::Ties,
            _ => FrameExclusion::NoOthers,
        };
        let start = self.frame_bound(window.frame_options, &window.start_offset)?;
        let end = self.frame_bound(window.frame_options >> 1, &window.end_offset)?;
        Ok(Frame { units, start, end, exclusion })
    }

    fn frame_bound(&mut self, options: i32, offset: &Option<Box<Node>>) -> Result<FrameBound> {
        Ok(if options & frame_option::START_CURRENT_ROW != 0 {
            FrameBound::CurrentRow
        } else if options & frame_option::START_PRECEDING != 0 {
            FrameBound::Preceding(self.expr(required(offset)?)?)
        } else if options & frame_option::START_FOLLOWING != 0 {
            FrameBound::Following(self.expr(required(offset)?)?)
        } else {
            FrameBound::Unbounded
        })
    }
}

fn plain_call(name: &str, args: Vec<Expr>) -> ExprKind {
    ExprKind::Call(Box::new(Call { name: name.to_owned(), is_built_in: true, args, ..Call::default() }))
}

fn literal(constant: &raw::AConst) -> Result<Literal> {
    Ok(match &constant.val {
        None => Literal::Null,
        Some(Val::Boolval(truth)) => Literal::Bool(truth.boolval),
        Some(Val::Ival(number)) => Literal::Number(number.ival.to_string()),
        Some(Val::Fval(number)) => Literal::Number(number.fval.clone()),
        Some(Val::Sval(text)) => Literal::Text(text.sval.clone()),
        Some(Val::Bsval(_)) => return Err(SqlError::unsupported("a bit string")),
    })
}

/// CURRENT_DATE and the other functions that are written without parentheses.
fn value_function(function: &raw::SqlValueFunction) -> Result<ExprKind> {
    use SqlValueFunctionOp::*;
    let name = match function.op() {
        SvfopCurrentDate => "current_date",
        SvfopCurrentTime | SvfopCurrentTimeN => return Err(SqlError::unsupported("type timetz")),
        SvfopCurrentTimestamp | SvfopCurrentTimestampN => "current_timestamp",
        SvfopLocaltime | SvfopLocaltimeN => "localtime",
        SvfopLocaltimestamp | SvfopLocaltimestampN => "localtimestamp",
        SvfopCurrentRole => "current_role",
        SvfopCurrentUser => "current_user",
        SvfopUser => "user",
        SvfopSessionUser => "session_user",
        SvfopCurrentCatalog => "current_catalog",
        SvfopCurrentSchema => "current_schema",
        SqlvalueFunctionOpUndefined => return Err(malformed()),
    };
    let precision =
        (function.typmod >= 0).then(|| ExprKind::Literal(Literal::Number(function.typmod.to_string())).into());
    Ok(plain_call(name, precision.into_iter().collect()))
}

/// As in PostgreSQL, an array's declared size or number of dimensions means nothing.
pub(super) fn type_name(name: &raw::TypeName) -> Result<TypeName> {
    refuse(name.setof, "SETOF")?;
    let spelling = builtin_name(&name.names)?;
    let modifier = |node| match super::value_text(node).ok().and_then(|text| text.parse().ok()) {
        Some(number) => Ok(number),
        // As in PostgreSQL, a type that does not exist is reported first.
        None => {
            by_name(&spelling, &[]).and(Err(syntax_error("type modifiers must be simple constants or identifiers")))
        }
    };
    let modifiers = name.typmods.iter().map(modifier).collect::<Result<_>>()?;
    let parts = strings(&name.names)?;
    let has_quoted_dot = parts.iter().any(|part| part.contains('.'));
    let schema = parts.into_iter().nth_back(1).filter(|_| has_quoted_dot);
    Ok(TypeName {
        name: spelling,
        modifiers,
        is_array: !name.array_bounds.is_empty(),
        has_quoted_dot,
        schema,
        position: Position::default(),
    })
}
