//! Writes an expression. As in PostgreSQL, each operation is in parentheses, and the pretty form keeps those it needs.

use expr::{ColumnId, quote_identifier};
use itertools::Itertools;
use model::catalog::{Relation, Term};
use model::oids::TYPES;
use model::{ColumnNumber, ObjectId, Registry, Result, SqlError, Type, Value};
use plan::{FrameExclusion, FrameUnits};

use super::writer::{Writer, recorded};
use crate::interval_fields::INTERVAL_FIELDS;
use crate::node_id::NodeId;
use crate::recorder::without_collation;
use crate::scope::{Source, WholeRow};
use crate::syntax::ast::{self, Access, Expr, ExprKind, FrameBound, Literal, QuantifiedSet};
use crate::type_name::ROW_ARRAY_OFFSET;

/// How tightly an expression holds together, loosest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Or,
    And,
    Not,
    /// Comparisons, IS, IN and BETWEEN, and the operators whose order among these is not relied on.
    Test,
    Sum,
    Product,
    Atom,
}

fn precedence(expr: &Expr) -> Precedence {
    match &expr.kind {
        ExprKind::Or(_) => Precedence::Or,
        ExprKind::And(_) => Precedence::And,
        ExprKind::Not(_) => Precedence::Not,
        ExprKind::Infix(_, operator, _) if matches!(operator.as_str(), "+" | "-") => Precedence::Sum,
        ExprKind::Infix(_, operator, _) if matches!(operator.as_str(), "*" | "/" | "%") => Precedence::Product,
        ExprKind::Infix(..) | ExprKind::Prefix(..) | ExprKind::Collate(..) | ExprKind::Quantified { .. } => {
            Precedence::Test
        }
        ExprKind::IsNull { .. } | ExprKind::IsTruth { .. } | ExprKind::IsDistinct { .. } => Precedence::Test,
        ExprKind::Between { .. } | ExprKind::InList { .. } => Precedence::Test,
        _ => Precedence::Atom,
    }
}

pub(super) fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(super) fn spell_type(ty: Type) -> Result<String> {
    let element = ty.element().unwrap_or(ty);
    let known = TYPES.iter().find(|known| known.oid == element.oid());
    let name = known.ok_or_else(|| SqlError::internal(format!("type {ty} has no name")))?.name.to_owned();
    let modifiers = match element {
        Type::Decimal { precision, scale } => vec![precision.into(), scale.into()],
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => vec![length as i32],
        _ => Vec::new(),
    };
    Ok(spell_type_name(&ast::TypeName {
        name,
        modifiers,
        is_array: element != ty,
        has_quoted_dot: false,
        schema: None,
        position: Default::default(),
    }))
}

pub(super) fn spell_type_name(ast::TypeName { name, modifiers, is_array, .. }: &ast::TypeName) -> String {
    let listed = |list: &[i32]| if list.is_empty() { String::new() } else { format!("({})", list.iter().format(",")) };
    let limits = listed(modifiers);
    let spelling = match (name.as_str(), modifiers.as_slice()) {
        ("bool", _) => "boolean".to_owned(),
        ("int2", _) => "smallint".to_owned(),
        ("int4", _) => "integer".to_owned(),
        ("int8", _) => "bigint".to_owned(),
        ("float4", _) => "real".to_owned(),
        ("float8", _) => "double precision".to_owned(),
        ("char", _) => "\"char\"".to_owned(),
        ("numeric", _) => format!("numeric{limits}"),
        ("varchar", _) => format!("character varying{limits}"),
        ("bpchar", [_]) => format!("character{limits}"),
        ("time" | "timestamp", _) => format!("{name}{limits} without time zone"),
        ("timestamptz", _) => format!("timestamp{limits} with time zone"),
        ("interval", []) => "interval".to_owned(),
        ("interval", [mask, digits @ ..]) => {
            let fields: Vec<_> = INTERVAL_FIELDS.iter().filter(|(_, bit)| mask & bit != 0).collect();
            match fields.as_slice() {
                [(only, _)] => format!("interval {only}{}", listed(digits)),
                [(finest, _), .., (coarsest, _)] if fields.len() < INTERVAL_FIELDS.len() => {
                    format!("interval {coarsest} to {finest}{}", listed(digits))
                }
                _ => format!("interval{}", listed(digits)),
            }
        }
        _ if name.starts_with("information_schema.") => name.clone(),
        _ => format!("{}{limits}", quote_identifier(name)),
    };
    if *is_array { spelling + "[]" } else { spelling }
}

pub(super) fn brackets_if(is_array: bool) -> &'static str {
    if is_array { "[]" } else { "" }
}

fn not_if(negated: bool) -> &'static str {
    if negated { " NOT" } else { "" }
}

impl Writer {
    /// A default that is a quoted literal shows its type, as in PostgreSQL.
    pub fn default_value(&mut self, default: &Expr, ty: Type) -> Result<()> {
        self.expr(default)?;
        if matches!(&default.kind, ExprKind::Literal(Literal::Text(_) | Literal::Null)) && !self.is_constant(default) {
            self.sql("::");
            self.ty(ty.unconstrained())?;
        }
        Ok(())
    }

    fn ty(&mut self, ty: Type) -> Result<()> {
        match ty.enum_id() {
            Some(id) => self.user_type(id, ty.element().is_some()),
            None => self.sql(&spell_type(ty)?),
        }
        Ok(())
    }

    fn type_name(&mut self, written: &ast::TypeName) {
        match self.recorded.types.get(&written.name) {
            Some(&id) => self.user_type(id, written.is_array),
            None => self.sql(&spell_type_name(written)),
        }
    }

    fn user_type(&mut self, id: ObjectId, is_array: bool) {
        self.term(Term::Type(id));
        self.sql_if(is_array, "[]");
    }

    pub fn check(&mut self, condition: &Expr, columns: impl Iterator<Item = (ColumnId, ColumnNumber)>) -> Result<()> {
        self.references.extend(columns.map(|(id, number)| (id, vec![Term::Column(None, number)])));
        self.expr(condition)
    }

    /// Writes it in a place where it needs no parentheses.
    pub fn expr(&mut self, expr: &Expr) -> Result<()> {
        self.operand(expr, Precedence::Or)
    }

    pub fn exprs(&mut self, exprs: &[Expr]) -> Result<()> {
        self.list(exprs, ", ", Self::expr)
    }

    /// Writes it in a place where anything looser than `loosest` needs parentheses.
    fn operand(&mut self, expr: &Expr, loosest: Precedence) -> Result<()> {
        let write = |w: &mut Self| w.sharing_keys(expr, |w| w.node(expr));
        self.nested(|w| match precedence(expr) {
            Precedence::Atom => write(w),
            own if own < loosest => w.between("(", ")", write),
            _ => w.parenthesized_if(true, write),
        })
    }

    /// The parentheses are left out of the pretty form.
    pub fn parenthesized_if(&mut self, is_wanted: bool, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if !is_wanted {
            return write(self);
        }
        self.term(Term::Optional("(".to_owned()));
        write(self)?;
        self.term(Term::Optional(")".to_owned()));
        Ok(())
    }

    /// The operand of a test, and the words that follow it.
    fn tested(&mut self, operand: &Expr, words: &str) -> Result<()> {
        self.operand(operand, Precedence::Atom)?;
        self.sql(words);
        Ok(())
    }

    fn node(&mut self, node: &Expr) -> Result<()> {
        match &node.kind {
            _ if let Some(source) = self.recorded.clone().whole_rows.get(&node.id()) => self.whole_row(source)?,
            _ if let Some((outputs, position)) = self.recorded.clone().aliases.get(&node.id()) => {
                self.operand(&outputs[*position].expr, Precedence::Atom)?;
            }
            // It is a word that stands for a unit of time.
            ExprKind::Column(name) if self.is_constant(node) => self.sql(&quote_text(&name[0])),
            ExprKind::TryCast(operand, target) => {
                self.between("TRY_CAST(", " AS ", |w| w.expr(operand))?;
                self.type_name(target);
                self.sql(")");
            }
            ExprKind::Column(name) => return self.column(node, name),
            ExprKind::Star(_) => {
                let notes = self.recorded.clone();
                let fields = recorded(&notes.stars, node.id())?;
                self.between("ROW(", ")", |w| w.list(fields, ", ", |w, field| w.reference(field.column.id)))?;
            }
            ExprKind::Literal(literal) => self.literal(node, literal)?,
            ExprKind::Parameter(_) | ExprKind::Default => {
                return Err(SqlError::internal("a definition has a placeholder"));
            }
            ExprKind::Cast(operand, target) => self.cast(operand, target)?,
            ExprKind::Collate(operand, collation) => {
                self.operand(operand, Precedence::Atom)?;
                // No type that is stored as a constant has collations.
                if !self.is_constant(without_collation(operand)) {
                    self.sql(" COLLATE ");
                    self.term(Term::Name(collation.clone()));
                }
            }
            ExprKind::Prefix(operator, operand) => {
                self.sql(&format!("{operator} "));
                self.operand(operand, Precedence::Atom)?;
            }
            ExprKind::Infix(left, operator, right) => {
                let (for_left, for_right) = match precedence(node) {
                    Precedence::Sum => (Precedence::Sum, Precedence::Product),
                    Precedence::Product => (Precedence::Product, Precedence::Atom),
                    _ => (Precedence::Atom, Precedence::Atom),
                };
                self.operand(left, for_left)?;
                self.sql(&format!(" {operator} "));
                self.operand(right, for_right)?;
            }
            ExprKind::And(operands) => {
                self.list(operands, " AND ", |w, operand| w.operand(operand, Precedence::Not))?
            }
            ExprKind::Or(operands) => self.list(operands, " OR ", |w, operand| w.operand(operand, Precedence::And))?,
            ExprKind::Not(operand) => {
                self.sql("NOT ");
                self.operand(operand, Precedence::Test)?;
            }
            ExprKind::IsNull { operand, negated } => self.tested(operand, &format!(" IS{} NULL", not_if(*negated)))?,
            ExprKind::IsTruth { operand, value, negated } => {
                let word = value.map_or("UNKNOWN", |value| if value { "TRUE" } else { "FALSE" });
                self.tested(operand, &format!(" IS{} {word}", not_if(*negated)))?;
            }
            ExprKind::IsDistinct { left, right, negated } => {
                self.tested(left, &format!(" IS{} DISTINCT FROM ", not_if(*negated)))?;
                self.operand(right, Precedence::Atom)?;
            }
            ExprKind::Between { value, low, high, symmetric, negated } => {
                self.tested(value, &format!("{} BETWEEN ", not_if(*negated)))?;
                self.sql_if(*symmetric, "SYMMETRIC ");
                self.tested(low, " AND ")?;
                self.operand(high, Precedence::Atom)?;
            }
            ExprKind::InList { value, items, negated } => {
                self.tested(value, not_if(*negated))?;
                self.between(" IN (", ")", |w| w.exprs(items))?;
            }
            ExprKind::Quantified { value, operator, set, all } => {
                self.tested(value, &format!(" {operator} "))?;
                self.between(if *all { "ALL (" } else { "ANY (" }, ")", |w| match set {
                    QuantifiedSet::Array(array) => w.expr(array),
                    QuantifiedSet::Query(query) => w.query(query),
                })?;
            }
            ExprKind::Case { operand, branches, otherwise } => {
                self.sql("CASE");
                self.clause(" ", operand.as_deref())?;
                for (condition, result) in branches {
                    self.clause(" WHEN ", Some(condition))?;
                    self.clause(" THEN ", Some(result))?;
                }
                self.clause(" ELSE ", otherwise.as_deref())?;
                self.sql(" END");
            }
            ExprKind::Exists(query) => self.between("EXISTS (", ")", |w| w.query(query))?,
            ExprKind::Subquery(query) => self.between("(", ")", |w| w.query(query))?,
            ExprKind::ArraySubquery(query) => self.between("ARRAY(", ")", |w| w.query(query))?,
            ExprKind::Array(items) => self.between("ARRAY[", "]", |w| w.exprs(items))?,
            ExprKind::Row(fields) => self.between("ROW(", ")", |w| w.list(fields, ", ", Self::row_item))?,
            ExprKind::Access(root, path) => {
                self.between("(", ")", |w| w.expr(root))?;
                path.iter().try_for_each(|step| self.access(step))?;
            }
            ExprKind::Call(call) => self.call(call)?,
            ExprKind::Grouping(args) => self.between("GROUPING(", ")", |w| w.exprs(args))?,
            ExprKind::NamedArgument(name, value) => {
                self.term(Term::Name(name.clone()));
                self.clause(" => ", Some(value))?;
            }
            ExprKind::Variadic(array) => self.clause("VARIADIC ", Some(array))?,
        }
        Ok(())
    }

    /// The cast keeps a select list or a ROW from expanding it.
    fn whole_row(&mut self, source: &Source) -> Result<()> {
        let first =
            source.fields.first().ok_or_else(|| SqlError::unsupported("storing a whole row without columns"))?;
        if source.row == WholeRow::Scalar {
            return self.reference(first.column.id);
        }
        let mut qualifier = recorded(&self.references, first.column.id)?.clone();
        qualifier.pop();
        self.append(qualifier);
        self.sql("*::record");
        Ok(())
    }

    fn row_item(&mut self, item: &Expr) -> Result<()> {
        let notes = self.recorded.clone();
        match notes.stars.get(&item.id()) {
            Some(fields) => self.list(fields, ", ", |w, field| w.reference(field.column.id)),
            None => self.expr(item),
        }
    }

    fn column(&mut self, node: &Expr, name: &[String]) -> Result<()> {
        let column = recorded(&self.recorded.columns, node.id())?.id;
        match name {
            // The ORDER BY of a VALUES list uses columns that belong to no FROM item.
            [name] if !self.references.contains_key(&column) => self.term(Term::Name(name.clone())),
            _ => self.reference(column)?,
        }
        Ok(())
    }

    fn is_constant(&self, node: &Expr) -> bool {
        self.recorded.constants.contains_key(&node.id())
    }

    fn literal(&mut self, node: &Expr, literal: &Literal) -> Result<()> {
        match (self.recorded.constants.get(&node.id()).cloned(), literal) {
            (Some((value, ty)), _) => self.constant(value, ty)?,
            (None, Literal::Null) => self.sql("NULL"),
            (None, Literal::Bool(value)) => self.sql(&value.to_string()),
            (None, Literal::Number(digits)) => self.sql(digits),
            (None, Literal::Text(text)) => self.sql(&quote_text(text)),
        }
        Ok(())
    }

    fn constant(&mut self, value: Value, ty: Type) -> Result<()> {
        match (&value, ty, ty.element()) {
            (Value::Null, ..) => self.sql("NULL"),
            (Value::Bytes(object), Type::Reg(registry), _) => self.object(registry, expr::reg_parts(object).0)?,
            (Value::Bytes(array), _, Some(element @ Type::Reg(_))) => {
                let objects: Vec<_> = expr::array_elements(array, ty).collect();
                let end = format!("]::{ty}");
                self.between("ARRAY[", &end, |w| w.list(&objects, ", ", |w, it| w.constant(it.clone(), element)))?;
            }
            _ => self.term(Term::Constant(value, ty)),
        }
        Ok(())
    }

    /// A `regclass` or one of its kin is stored as its oid. A row type stands and falls with its relation.
    fn object(&mut self, registry: Registry, oid: u32) -> Result<()> {
        let relation = match registry {
            Registry::Class => self.catalog.get(ObjectId(oid)),
            Registry::Type => self.catalog.get(ObjectId(oid % ROW_ARRAY_OFFSET)),
            // PostgreSQL refuses it too.
            Registry::Role => return Err(SqlError::unsupported("a regrole constant in a view, a default or a check")),
            Registry::Namespace | Registry::Proc | Registry::Procedure => None,
        };
        self.dependencies.extend(relation.map(Relation::id));
        self.term(Term::Constant(Value::Int(oid.into()), Type::Reg(registry)));
        Ok(())
    }

    fn cast(&mut self, operand: &Expr, target: &ast::TypeName) -> Result<()> {
        match operand {
            _ if target.name == "record" && matches!(&operand.kind, ExprKind::Star(_)) => self.node(operand),
            // The constant has this type already.
            _ if self.is_constant(operand) && target.modifiers.is_empty() && !self.is_domain(target) => {
                self.node(operand)
            }
            _ => self.before_cast(operand).map(|()| self.type_name(target)),
        }
    }

    fn is_domain(&self, written: &ast::TypeName) -> bool {
        let of_user = self.recorded.types.get(&written.name).and_then(|id| self.catalog.user_type(*id));
        of_user.map_or(written.name.contains('.'), |ty| ty.as_domain().is_some())
    }

    /// Writes all of a cast but its type.
    fn before_cast(&mut self, operand: &Expr) -> Result<()> {
        match &operand.kind {
            ExprKind::Literal(Literal::Number(digits)) if digits.starts_with('-') => self.sql(&format!("({digits})")),
            _ => self.operand(operand, Precedence::Atom)?,
        }
        self.sql("::");
        Ok(())
    }

    /// One of the fields that `(value).*` stands for.
    pub fn expanded_field(&mut self, root: &Expr, path: &[Access], name: &str) -> Result<()> {
        self.between("(", ")", |w| w.expr(root))?;
        let (last, earlier) = path.split_last().expect("it ends in a star");
        earlier.iter().try_for_each(|step| self.access(step))?;
        self.field(last, name);
        Ok(())
    }

    /// A field of a relation's row is one of its columns, and follows it through a rename.
    fn field(&mut self, step: &Access, name: &str) {
        let column = step.id().and_then(|step| self.recorded.row_types.get(&step)).and_then(|id| {
            Some((*id, self.catalog.get(*id)?.columns().iter().find(|column| column.name == name)?.number))
        });
        let term = match column {
            Some((relation, number)) => Term::Column(Some(self.row_type(relation)), number),
            None => Term::Name(name.to_owned()),
        };
        self.sql(".");
        self.term(term);
    }

    fn access(&mut self, step: &Access) -> Result<()> {
        match step {
            Access::Field(name, _) => {
                self.field(step, name);
                Ok(())
            }
            Access::AllFields(_) => {
                self.sql(".*");
                Ok(())
            }
            Access::Index(index) => self.between("[", "]", |w| w.expr(index)),
            Access::Slice(lower, upper) => {
                self.between("[", "]", |w| w.list([lower, upper], ":", |w, bound| w.clause("", bound.as_ref())))
            }
        }
    }

    /// A call that has nothing but arguments. SQL spells some functions as keywords.
    pub fn function(&mut self, node: NodeId, name: &str, args: &[Expr]) -> Result<()> {
        if let Some((routine, casts)) = self.recorded.routines.get(&node).cloned() {
            self.term(Term::Routine(routine));
            return self
                .between("(", ")", |w| w.list(args.iter().zip(casts), ", ", |w, (arg, ty)| w.argument(arg, ty)));
        }
        match (name, args) {
            ("current_date" | "current_timestamp" | "localtime" | "localtimestamp", [])
            | ("current_role" | "current_user" | "user" | "session_user" | "current_catalog" | "current_schema", []) => {
                self.sql(&name.to_uppercase());
                return Ok(());
            }
            (
                "current_timestamp" | "localtime" | "localtimestamp",
                [Expr { kind: ExprKind::Literal(Literal::Number(_)), .. }],
            )
            | ("coalesce" | "greatest" | "least", [_, ..])
            | ("nullif", [_, _]) => self.sql(&name.to_uppercase()),
            ("extract", [Expr { kind: ExprKind::Literal(Literal::Text(field)), .. }, source]) => {
                return self.between(&format!("EXTRACT({} FROM ", quote_text(field)), ")", |w| w.expr(source));
            }
            _ => self.function_name(name),
        }
        self.between("(", ")", |w| w.exprs(args))
    }

    /// The cast keeps a call from finding an overload that is defined later.
    fn argument(&mut self, argument: &Expr, cast: Option<Type>) -> Result<()> {
        match (&argument.kind, cast) {
            (ExprKind::NamedArgument(name, value), _) => {
                self.term(Term::Name(name.clone()));
                self.sql(" => ");
                self.argument(value, cast)
            }
            (_, Some(ty)) if self.recorded.constants.get(&argument.id()).is_none_or(|(_, own)| *own != ty) => {
                self.before_cast(argument).and_then(|()| self.ty(ty))
            }
            _ => self.expr(argument),
        }
    }

    fn function_name(&mut self, name: &str) {
        for (position, part) in name.split('.').enumerate() {
            self.sql_if(position > 0, ".");
            self.term(Term::Name(part.to_owned()));
        }
    }

    fn call(&mut self, call: &ast::Call) -> Result<()> {
        let ast::Call {
            identity,
            name,
            is_built_in: _,
            is_sql_syntax: _,
            args,
            star,
            distinct,
            order_by,
            within_group,
            filter,
            ignores_nulls,
            over,
        } = call;
        if let Some(parts) = call.sql_syntax() {
            let is_like_operator = matches!(name.as_str(), "timezone" | "position");
            let loosest = if is_like_operator { Precedence::Atom } else { Precedence::Or };
            for (words, position) in parts {
                self.sql(words);
                self.operand(&args[*position], loosest)?;
            }
            self.sql(")");
            return Ok(());
        }
        if call.aggregate_syntax().is_none() && over.is_none() {
            return self.function(identity.id(), name, args);
        }
        self.function_name(name);
        self.between(if *distinct { "(DISTINCT " } else { "(" }, ")", |w| {
            w.sql_if(*star, "*");
            w.exprs(args)?;
            w.sql_if(!order_by.is_empty(), " ORDER BY ");
            w.order_keys(order_by)
        })?;
        self.sql_if(*ignores_nulls, " IGNORE NULLS");
        if !within_group.is_empty() {
            self.between(" WITHIN GROUP (ORDER BY ", ")", |w| w.order_keys(within_group))?;
        }
        if let Some(filter) = filter {
            self.between(" FILTER (WHERE ", ")", |w| w.expr(filter))?;
        }
        match over {
            None => {}
            Some(ast::Over::Named(name, _)) => {
                self.sql(" OVER ");
                self.term(Term::Name(name.clone()));
            }
            Some(ast::Over::Defined(window)) => self.between(" OVER (", ")", |w| w.window(window))?,
        }
        Ok(())
    }

    pub(super) fn window(
        &mut self,
        ast::Window { base, partition_by, order_by, frame, position: _ }: &ast::Window,
    ) -> Result<()> {
        if let Some(base) = base {
            self.term(Term::Name(base.clone()));
        }
        self.sql_if(!partition_by.is_empty(), "PARTITION BY ");
        self.exprs(partition_by)?;
        let starts_with_order = base.is_none() && partition_by.is_empty();
        self.sql_if(!order_by.is_empty(), if starts_with_order { "ORDER BY " } else { " ORDER BY " });
        self.order_keys(order_by)?;
        let Some(ast::Frame { units, start, end, exclusion }) = frame.as_deref() else { return Ok(()) };
        self.sql(match units {
            FrameUnits::Rows => " ROWS BETWEEN ",
            FrameUnits::Range => " RANGE BETWEEN ",
            FrameUnits::Groups => " GROUPS BETWEEN ",
        });
        self.frame_bound(start, "UNBOUNDED PRECEDING")?;
        self.sql(" AND ");
        self.frame_bound(end, "UNBOUNDED FOLLOWING")?;
        self.sql(match exclusion {
            FrameExclusion::NoOthers => "",
            FrameExclusion::CurrentRow => " EXCLUDE CURRENT ROW",
            FrameExclusion::Group => " EXCLUDE GROUP",
            FrameExclusion::Ties => " EXCLUDE TIES",
        });
        Ok(())
    }

    fn frame_bound(&mut self, bound: &FrameBound, unbounded: &str) -> Result<()> {
        match bound {
            FrameBound::Unbounded => self.sql(unbounded),
            FrameBound::CurrentRow => self.sql("CURRENT ROW"),
            FrameBound::Preceding(offset) => self.tested(offset, " PRECEDING")?,
            FrameBound::Following(offset) => self.tested(offset, " FOLLOWING")?,
        }
        Ok(())
    }
}
