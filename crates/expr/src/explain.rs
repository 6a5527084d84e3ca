//! Expressions as SQL text, for EXPLAIN. It is meant for people, and leaves out casts that change no value.

use model::{Layout, Type, Value};

use crate::context::Style;
use crate::value_formats::text;
use crate::vector::cell::Cell;
use crate::{ColumnId, CompareOp, Expr, is_lossless_cast};

impl CompareOp {
    pub fn symbol(self) -> &'static str {
        match self {
            CompareOp::Eq => "=",
            CompareOp::NotEq => "<>",
            CompareOp::Lt => "<",
            CompareOp::LtEq => "<=",
            CompareOp::Gt => ">",
            CompareOp::GtEq => ">=",
            CompareOp::NotDistinct => "IS NOT DISTINCT FROM",
        }
    }
}

impl Expr {
    pub fn to_sql(&self, name: &dyn Fn(ColumnId) -> String) -> String {
        let list = |exprs: &[Expr]| exprs.iter().map(|expr| expr.to_sql(name)).collect::<Vec<_>>().join(", ");
        let operand = |expr: &Expr| match expr.shown().looseness() >= self.looseness().max(1) {
            true => format!("({})", expr.to_sql(name)),
            false => expr.to_sql(name),
        };
        let joined = |parts: &[Expr], word| parts.iter().map(operand).collect::<Vec<_>>().join(word);
        match self {
            Expr::Column(column) => name(column.id),
            Expr::Literal(value, ty) => literal(value, *ty),
            Expr::Parameter(number, _) => format!("${number}"),
            Expr::Cast { input, to, .. } if is_lossless_cast(input.ty(), *to) => input.to_sql(name),
            Expr::Cast { input, to, .. } => format!("{}::{}", operand(input), type_name(*to)),
            Expr::Call { args, .. } if self.meaning() == Some(crate::Meaning::Average) => joined(args, " / "),
            Expr::Call { function, args, .. } if self.looseness() == 0 => {
                format!("{}({})", function.to_string().trim_matches(['(', ')']), list(args))
            }
            Expr::Call { function, args, .. } if args.len() == 1 => format!("{function}{}", operand(&args[0])),
            Expr::Call { function, args, .. } => joined(args, &format!(" {function} ")),
            Expr::SystemFunctionCall { function, args, .. } => format!("{}({})", function.name, list(args)),
            Expr::Program { program, args } => format!("{}({})", program.name, list(args)),
            Expr::Compare(op, left, right) => format!("{} {} {}", operand(left), op.symbol(), operand(right)),
            Expr::And(parts) => joined(parts, " AND "),
            Expr::Or(parts) => joined(parts, " OR "),
            Expr::Not(inner) => match &**inner {
                Expr::IsNull(tested) => format!("{} IS NOT NULL", operand(tested)),
                _ => format!("NOT {}", operand(inner)),
            },
            Expr::IsNull(tested) => format!("{} IS NULL", operand(tested)),
            Expr::InList(sought, items) => format!("{} IN ({})", operand(sought), list(items)),
            Expr::Case { branches, otherwise } => {
                let branch =
                    |(when, then): &(Expr, Expr)| format!("WHEN {} THEN {} ", when.to_sql(name), then.to_sql(name));
                format!("CASE {}ELSE {} END", branches.iter().map(branch).collect::<String>(), otherwise.to_sql(name))
            }
            Expr::Coalesce(args) => format!("COALESCE({})", list(args)),
        }
    }

    fn shown(&self) -> &Expr {
        match self {
            Expr::Cast { input, to, .. } if is_lossless_cast(input.ty(), *to) => input.shown(),
            _ => self,
        }
    }

    /// An operand needs parentheses unless it binds more tightly than its operator.
    fn looseness(&self) -> u8 {
        match self {
            Expr::Call { function, .. }
                if function.is_internal() && self.meaning() != Some(crate::Meaning::Average) =>
            {
                0
            }
            Expr::Call { function, .. } if function.is_symbolic() => 1,
            Expr::Compare(..) | Expr::IsNull(_) | Expr::InList(..) | Expr::Not(_) => 2,
            Expr::And(_) | Expr::Or(_) => 3,
            _ => 0,
        }
    }
}

fn type_name(ty: Type) -> String {
    match ty {
        Type::Decimal { precision, scale } => format!("{ty}({precision},{scale})"),
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => format!("{ty}({length})"),
        Type::Time | Type::Timestamp => ty.to_string().replace(" without time zone", ""),
        _ => ty.to_string(),
    }
}

fn literal(value: &Value, ty: Type) -> String {
    let spelled = || text::to_string(&Cell::of(value, ty), ty, Style::DEFAULT);
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Bool(value) => value.to_string(),
        Value::Text(text) => format!("'{}'", text.replace('\'', "''")),
        _ if ty.is_exact_number() || matches!(ty.layout(), Layout::F32 | Layout::F64) => spelled(),
        _ => format!("'{}'", spelled()),
    }
}
