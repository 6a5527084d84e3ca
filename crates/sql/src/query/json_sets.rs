//! The functions that make rows of JSON. Each takes its value apart into arrays, whose elements are then its rows.

use expr::{Coercion, Expr};
use model::{Collation, Result, SqlError, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::column_names::check_distinct_columns;
use crate::refusal::refuse;
use crate::scalar::{coerce_or, no_such_function, round_time};
use crate::scope::{Clause, Field, Source};
use crate::set_functions::{Set, has_defined_columns, json_function};
use crate::syntax::{ast, syntax_error};
use crate::type_name::NamedType;

/// The type that a function of this name takes.
fn json_type(name: &str) -> Type {
    if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json }
}

type DefinedColumns = Vec<(String, NamedType, Collation)>;

impl Binder<'_> {
    pub(super) fn json_sets(&mut self, name: &str, args: Vec<Expr>) -> Result<Vec<Set>> {
        let args: Vec<_> = args.into_iter().map(|arg| self.evaluated_once(arg)).collect();
        let mut sets = Vec::new();
        if let Some("each" | "each_text") = json_function(name) {
            sets.push(self.elements_from(&format!("{}_object_keys", json_type(name)), name, args.clone())?);
        }
        sets.push(self.elements_from(name, name, args)?);
        Ok(sets)
    }

    /// `jsonb_to_record` and its kin, in FROM: a row for each object, and a column for each key that is asked for.
    pub(super) fn json_records(
        &mut self,
        name: &str,
        args: &[ast::Expr],
        with_ordinality: bool,
        definitions: &[(String, ast::TypeName)],
    ) -> Result<(Logical, Source)> {
        refuse(!has_defined_columns(name), &format!("a column definition list for {name}"))?;
        if with_ordinality && !definitions.is_empty() {
            return Err(syntax_error("WITH ORDINALITY cannot be used with a column definition list"));
        }
        let (columns, args) = match name.contains("populate") {
            true => self.columns_of_base(name, args, definitions)?,
            false if definitions.is_empty() => {
                return Err(syntax_error("a column definition list is required for functions returning \"record\""));
            }
            false => (self.defined_columns(definitions)?, args),
        };
        let args = self.in_clause(Clause::From, |binder| binder.scalars(args))?;
        let missing = no_such_function(name, &args);
        let [json] = <[Expr; 1]>::try_from(args).map_err(|_| missing.clone())?;
        let ty = json_type(name);
        let json = self.evaluated_once(coerce_or(json, ty, Coercion::Implicit, |_| missing)?);
        let (plan, object, ordinality) = if name.ends_with("set") {
            let objects = self.elements_from(&format!("{ty}_to_recordset"), name, vec![json])?;
            let object = objects.column().into();
            let (plan, ordinality) = self.plan_sets(Logical::unit(), vec![objects], with_ordinality)?;
            (plan, object, ordinality.map(Expr::Column))
        } else {
            (self.attach(Logical::unit(), [&json])?, json, with_ordinality.then(|| Expr::bigint(1)))
        };
        let mut values = Vec::new();
        let mut modifiers = Vec::new();
        for (key, NamedType { ty: to, second_digits, domain }, collation) in columns {
            let args = vec![self.copy_of(&object)?, Expr::Literal(Value::Text(key.clone()), Type::Text)];
            let value = round_time(expr::call_as(&format!("({ty}_to_record)"), args, to)?, second_digits)?;
            let value = self.within_domain(value, domain)?;
            modifiers.push(Some(plan::Modifier { ty: to, second_digits, domain }));
            values.push((key, self.under_collation(value, collation)));
        }
        values.extend(ordinality.map(|ordinality| ("ordinality".to_owned(), ordinality)));
        let computed: Vec<_> =
            values.iter().map(|(name, value)| (self.column_for(name, value), value.clone())).collect();
        computed.iter().zip(modifiers).for_each(|((column, _), modifier)| self.columns.set_modifier(*column, modifier));
        let fields =
            values.into_iter().zip(&computed).map(|((name, _), &(column, _))| Field { name, column }).collect();
        Ok((plan.extend(computed), Source { name: vec![name.to_owned()], ..Source::anonymous(fields) }))
    }

    /// The columns of `jsonb_populate_record(NULL::table, ...)`, and its other arguments.
    fn columns_of_base<'e>(
        &mut self,
        name: &str,
        args: &'e [ast::Expr],
        definitions: &[(String, ast::TypeName)],
    ) -> Result<(DefinedColumns, &'e [ast::Expr])> {
        let unsupported = || SqlError::unsupported(format!("{name} of anything but NULL cast to a table's name"));
        let [ast::Expr { kind: ast::ExprKind::Cast(base, row_type), .. }, json] = args else {
            return Err(unsupported());
        };
        let is_null =
            base.kind == ast::ExprKind::Literal(ast::Literal::Null) && !row_type.is_array && definitions.is_empty();
        let relation = self.row_type(row_type).filter(|_| is_null).ok_or_else(unsupported)?;
        refuse(self.recorder.is_on(), &format!("{name} in a view"))?;
        let columns = relation.own_columns();
        let columns = columns.iter().zip(self.collations_of_columns(&relation)?).map(|(column, collation)| {
            (
                column.name.clone(),
                NamedType { ty: column.ty, second_digits: column.second_digits, domain: column.domain },
                collation,
            )
        });
        Ok((columns.collect(), std::slice::from_ref(json)))
    }

    fn defined_columns(&self, definitions: &[(String, ast::TypeName)]) -> Result<DefinedColumns> {
        check_distinct_columns(definitions.iter().map(|(name, _)| name))?;
        let column = |(name, written): &(String, ast::TypeName)| {
            let named = self.named_type(written)?;
            let is_users = named.domain.or(named.ty.enum_id()).is_some();
            refuse(is_users && self.recorder.is_on(), "a domain or an enum in a view's column definition list")?;
            Ok((name.clone(), named, Collation::Default))
        };
        definitions.iter().map(column).collect()
    }
}
