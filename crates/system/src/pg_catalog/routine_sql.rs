//! The SQL that would make a user's function or procedure again.

use expr::quote_identifier;
use model::catalog::{Language, Parameter, ParameterMode, Returns, Routine, Volatility};

use super::names::spell_name;
use crate::Snapshot;

#[derive(Clone, Copy, PartialEq)]
pub enum Listed {
    WithDefaults,
    WithoutDefaults,
}

pub fn default(snapshot: &Snapshot, parameter: &Parameter) -> Option<String> {
    let printer = sql::Printer { catalog: &snapshot.catalog, reader: snapshot, is_pretty: false };
    match &parameter.default {
        Some(default) => printer.print(default, &[]).ok(),
        None => parameter.is_optional.then(|| format!("NULL::{}", snapshot.with_type_names(parameter.ty))),
    }
}

fn named(snapshot: &Snapshot, parameter: &Parameter) -> String {
    let name = if parameter.name.is_empty() { String::new() } else { quote_identifier(&parameter.name) + " " };
    format!("{name}{}", snapshot.with_type_names(parameter.ty))
}

pub fn parameters(snapshot: &Snapshot, routine: &Routine, listed: Listed) -> String {
    let spell = |parameter: &Parameter| {
        let mode = match parameter.mode {
            ParameterMode::In if routine.is_procedure => "IN ",
            ParameterMode::In => "",
            ParameterMode::Out => "OUT ",
            ParameterMode::InOut => "INOUT ",
            ParameterMode::Table => return None,
        };
        let default = default(snapshot, parameter).filter(|_| listed == Listed::WithDefaults);
        Some(format!(
            "{mode}{}{}",
            named(snapshot, parameter),
            default.map_or(String::new(), |it| format!(" DEFAULT {it}"))
        ))
    };
    Vec::from_iter(routine.parameters.iter().filter_map(spell)).join(", ")
}

/// A procedure has none.
pub fn result(snapshot: &Snapshot, routine: &Routine) -> Option<String> {
    let ty = match (routine.returns, Vec::from_iter(routine.outputs()).as_slice()) {
        _ if routine.is_procedure => return None,
        (Returns::Outputs, columns @ [Parameter { mode: ParameterMode::Table, .. }, ..]) => {
            return Some(format!("TABLE({})", Vec::from_iter(columns.iter().map(|it| named(snapshot, it))).join(", ")));
        }
        (Returns::Value(ty), _) => snapshot.with_type_names(ty),
        (Returns::Outputs, [only]) => snapshot.with_type_names(only.ty),
        (Returns::Outputs, _) => "record".to_owned(),
        (Returns::Row(relation), _) => snapshot.spell_relation(snapshot.relation(relation)?),
    };
    Some(if routine.returns_set { format!("SETOF {ty}") } else { ty })
}

pub fn definition(snapshot: &Snapshot, routine: &Routine) -> String {
    let Routine { name, body, .. } = routine;
    let parameters = parameters(snapshot, routine, Listed::WithDefaults);
    let mut lines =
        vec![format!("CREATE OR REPLACE {} {}({parameters})", routine.noun().to_uppercase(), spell_name(name, false))];
    lines.extend(result(snapshot, routine).map(|result| format!(" RETURNS {result}")));
    lines.push(format!(" LANGUAGE {}", if routine.language == Language::Sql { "sql" } else { "plpgsql" }));
    let properties = [
        (routine.volatility == Volatility::Immutable, " IMMUTABLE"),
        (routine.volatility == Volatility::Stable, " STABLE"),
        (routine.is_strict, " STRICT"),
        (routine.is_security_definer, " SECURITY DEFINER"),
    ];
    let properties: String = properties.into_iter().filter_map(|(holds, word)| holds.then_some(word)).collect();
    lines.extend(Some(properties).filter(|properties| !properties.is_empty()));
    for (name, value) in &routine.settings {
        let items = if name == "search_path" { expr::split_identifiers(value) } else { vec![value.to_string()] };
        let literals: Vec<_> = items.into_iter().map(|item| format!("'{}'", item.replace('\'', "''"))).collect();
        lines.push(format!(" SET {name} TO {}", literals.join(", ")));
    }
    let mut quote = format!("${}", routine.noun());
    while body.contains(&quote) {
        quote.push('x');
    }
    lines.push(format!("AS {quote}${body}{quote}$\n"));
    lines.join("\n")
}
