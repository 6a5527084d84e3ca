//! Follows origins through expressions and calls.

use model::Result;

use super::origin::{Origin, Span};
use super::{Tracer, is_system_name};
use crate::scalar::aggregate::is_aggregate;
use crate::set_functions::returns_set;
use crate::syntax::ast::{Access, Call, Expr, ExprKind, FrameBound, Over, QuantifiedSet, Query, Window};

/// The functions by which a query can tell who asks, besides `has_table_privilege` and its kin.
const IDENTITY_FUNCTIONS: [&str; 14] = [
    "current_user",
    "current_role",
    "session_user",
    "user",
    "getpgusername",
    "current_setting",
    "current_schema",
    "current_schemas",
    "pg_has_role",
    "row_security_active",
    "inet_client_addr",
    "inet_client_port",
    "pg_backend_pid",
    "pg_my_temp_schema",
];

/// The operators and functions that only compute with their operands. One can still blank another, by a zero or a NULL.
const COMPUTING: [&str; 11] = ["+", "-", "*", "/", "%", "^", "||", "age", "div", "mod", "power"];

/// The functions that set their arguments side by side.
const LISTING: [&str; 7] = [
    "concat",
    "concat_ws",
    "format",
    "json_build_object",
    "jsonb_build_object",
    "json_build_array",
    "jsonb_build_array",
];

/// Those that give their first argument as one of several rows has it.
const PICKING: [&str; 7] = ["first_value", "last_value", "nth_value", "lag", "lead", "max_by", "min_by"];

fn tells_who_asks(name: &str) -> bool {
    IDENTITY_FUNCTIONS.contains(&name)
        || name.starts_with("has_") && name.ends_with("_privilege")
        || name.starts_with("pg_") && name.ends_with("_is_visible")
}

/// Whether a built-in function may show or do more for one role than for another.
fn may_need_rights(name: &str) -> bool {
    let only_describes = name == "pg_typeof" || name.starts_with("pg_get_");
    is_system_name(name) && !only_describes && !tells_who_asks(name) && !expr::has_function(name)
}

impl Tracer<'_> {
    /// Whatever sets several rows against who asks has looked up an entitlement.
    pub(super) fn checked(&mut self, origin: Origin) -> Origin {
        self.found.goes_by_other_rows |= origin.asks && origin.span > Span::OneRow;
        origin
    }

    pub(super) fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Origin> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    pub(super) fn conditions<'e>(&mut self, conditions: impl IntoIterator<Item = &'e Expr>) -> Result<Origin> {
        let origin = self.exprs(conditions)?;
        self.choose_by(origin);
        Ok(origin)
    }

    /// For an operation in which one operand may decide whether another is shown.
    fn operands<'e>(&mut self, operands: impl IntoIterator<Item = &'e Expr>) -> Result<Origin> {
        let origins = self.each(operands)?;
        Ok(self.weigh(&origins))
    }

    fn each<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Origin>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    fn weigh(&mut self, operands: &[Origin]) -> Origin {
        let mut all: Origin = operands.iter().copied().collect();
        if operands.iter().filter(|operand| operand.is_stored()).count() > 1 {
            all.is_masked = true;
            self.choose_by(all);
        }
        all
    }

    /// A product of two columns cannot be told from a mask. One column's sum, spread or mean is only a report.
    fn compute(&mut self, operator: &str, operands: &[Origin]) -> Origin {
        let all: Origin = operands.iter().copied().collect();
        let joins_columns = all.columns.count_ones() > 1 && operands.iter().filter(|it| it.columns != 0).count() > 1;
        if joins_columns || operator == "*" { self.weigh(operands) } else { all }
    }

    pub(super) fn expr(&mut self, expr: &Expr) -> Result<Origin> {
        let origin = self.deeper(|tracer| tracer.expr_of_kind(&expr.kind))?;
        Ok(self.checked(origin))
    }

    fn expr_of_kind(&mut self, kind: &ExprKind) -> Result<Origin> {
        match kind {
            ExprKind::Literal(_) | ExprKind::Default => Ok(Origin::default()),
            ExprKind::Column(path) => Ok(self.name(path)),
            ExprKind::Star(path) => {
                Ok(self.frame.sources.iter().map(|rows| rows.whole).chain([self.name(path)]).collect())
            }
            ExprKind::Parameter(_) => Ok(self.frame.arguments),
            ExprKind::Cast(operand, _)
            | ExprKind::TryCast(operand, _)
            | ExprKind::Collate(operand, _)
            | ExprKind::Prefix(_, operand)
            | ExprKind::Not(operand)
            | ExprKind::IsNull { operand, .. }
            | ExprKind::IsTruth { operand, .. }
            | ExprKind::NamedArgument(_, operand)
            | ExprKind::Variadic(operand) => self.expr(operand),
            ExprKind::Infix(left, operator, right) if COMPUTING.contains(&operator.as_str()) => {
                let operands = self.each([&**left, right])?;
                Ok(self.compute(operator, &operands))
            }
            ExprKind::Array(items) | ExprKind::Row(items) | ExprKind::Grouping(items) => self.exprs(items),
            ExprKind::Infix(left, _, right) | ExprKind::IsDistinct { left, right, .. } => {
                self.operands([&**left, right])
            }
            ExprKind::And(items) | ExprKind::Or(items) => self.operands(items),
            ExprKind::Between { value, low, high, .. } => self.operands([&**value, low, high]),
            ExprKind::InList { value, items, .. } => self.operands(items.iter().chain([&**value])),
            ExprKind::Quantified { value, set: QuantifiedSet::Array(array), .. } => self.operands([&**value, array]),
            ExprKind::Quantified { value, set: QuantifiedSet::Query(query), .. } => {
                Ok(self.expr(value)?.and(self.all_rows_of(query)?))
            }
            ExprKind::Case { operand, branches, otherwise } => {
                let branches = branches.iter().flat_map(|(when, then)| [when, then]);
                self.operands(branches.chain(operand.as_deref()).chain(otherwise.as_deref()))
            }
            ExprKind::Exists(query) | ExprKind::ArraySubquery(query) => self.all_rows_of(query),
            ExprKind::Subquery(query) => {
                let rows = self.query(query)?;
                Ok(rows.whole.and(Origin::of(rows.together.min(Span::OneRow))))
            }
            ExprKind::Access(value, steps) => {
                let subscripts = steps.iter().flat_map(|step| match step {
                    Access::Field(..) | Access::AllFields(_) => [None, None],
                    Access::Index(index) => [Some(index), None],
                    Access::Slice(from, to) => [from.as_ref(), to.as_ref()],
                });
                let origin = self.operands(subscripts.flatten().chain([&**value]))?;
                self.take_one_of(origin);
                Ok(origin)
            }
            ExprKind::Call(call) => self.call(call),
        }
    }

    fn all_rows_of(&mut self, query: &Query) -> Result<Origin> {
        let rows = self.query(query)?;
        Ok(rows.whole.and(Origin::of(rows.together)))
    }

    /// It may be a column, a whole row or a variable.
    fn name(&self, path: &[String]) -> Origin {
        let sources = self.frame.sources.iter();
        let is_of_source = path.len() > 1 && sources.clone().any(|rows| rows.alias.as_ref() == path.first());
        let names = if is_of_source { &path[..1] } else { path };
        let variables = names.iter().filter_map(|name| self.frame.variables.get(name).copied());
        sources.map(|rows| rows.origin_of(path)).chain(variables).collect()
    }

    pub(super) fn window(&mut self, window: &Window) -> Result<Origin> {
        let bounds = window.frame.iter().flat_map(|frame| [&frame.start, &frame.end]);
        let offsets = bounds.filter_map(|bound| match bound {
            FrameBound::Preceding(offset) | FrameBound::Following(offset) => Some(offset),
            FrameBound::Unbounded | FrameBound::CurrentRow => None,
        });
        self.exprs(window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr)).chain(offsets))
    }

    pub(super) fn call(&mut self, call: &Call) -> Result<Origin> {
        let name = call.name.as_str();
        let combines_rows = is_aggregate(name) || call.over.is_some() || !call.within_group.is_empty();
        let each = self.each(&call.args)?;
        let arguments = match name {
            _ if LISTING.contains(&name) => each.iter().copied().collect(),
            _ if COMPUTING.contains(&name) => self.compute(name, &each),
            _ => self.weigh(&each),
        };
        if returns_set(name) {
            self.choose_by(arguments);
        }
        let keys = self.exprs(call.order_by.iter().chain(&call.within_group).map(|key| &key.expr))?;
        let filter = self.conditions(&call.filter)?;
        let window = match &call.over {
            Some(Over::Defined(window)) => self.window(window)?.and(self.frame.windows),
            Some(Over::Named(..)) => self.frame.windows,
            None => Origin::default(),
        };
        let result = self.function(name, call.is_built_in, call.args.len(), arguments)?;
        let origin = Origin::from_iter([result, keys, filter, window]);
        let span = match self.frame.together {
            _ if !combines_rows => Span::NoRow,
            // It belongs to an outer query, or its arguments read a table for each row.
            Span::NoRow if origin.span != Span::NoRow => Span::AnyRows,
            together => together,
        };
        if let Some(value) = each.first().filter(|_| PICKING.contains(&name)) {
            self.take_one_of(value.and(Origin::of(span)));
        }
        Ok(origin.and(Origin::of(span)))
    }

    /// The result of whichever function has this name, and takes so many arguments.
    pub(super) fn function(
        &mut self,
        name: &str,
        is_built_in: bool,
        count: usize,
        arguments: Origin,
    ) -> Result<Origin> {
        let mut result = arguments;
        if tells_who_asks(name) {
            self.found.asks_who = true;
            result = result.and(Origin::ASKER);
        }
        // A setting carries a value from one row to the next.
        self.found.goes_by_other_rows |= name == "set_config" && arguments.span != Span::NoRow;
        self.found.lends_system |= self.frame.is_in_definer && may_need_rights(name);
        let catalog = self.catalog;
        let own_names = name.match_indices('.').map(|(dot, _)| &name[dot + 1..]).chain([name]);
        for routine in own_names.filter(|_| !is_built_in).flat_map(|own_name| catalog.routines_named(own_name)) {
            let qualifier = name.strip_suffix(&*routine.name.name).and_then(|it| it.strip_suffix('.'));
            let required = routine.inputs().filter(|input| !input.is_optional).count();
            if (required..=routine.inputs().count()).contains(&count)
                && qualifier.is_none_or(|qualifier| qualifier.ends_with(&routine.name.schema))
            {
                result = result.and(self.routine(routine, arguments)?);
            }
        }
        Ok(result)
    }
}
