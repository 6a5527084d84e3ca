//! DROP ... IF EXISTS of the kinds of object that nobody can create. Migrations and `pg_dump --clean` begin with these.

use grammar::raw::{self, Node, ObjectType};
use model::Result;

use super::{Kind, items, kind, strings};
use crate::command::Command;

fn tag(object_type: ObjectType) -> Option<&'static str> {
    Some(match object_type {
        ObjectType::ObjectAggregate => "DROP AGGREGATE",
        ObjectType::ObjectCast => "DROP CAST",
        ObjectType::ObjectCollation => "DROP COLLATION",
        ObjectType::ObjectConversion => "DROP CONVERSION",
        ObjectType::ObjectEventTrigger => "DROP EVENT TRIGGER",
        ObjectType::ObjectExtension => "DROP EXTENSION",
        ObjectType::ObjectOpclass => "DROP OPERATOR CLASS",
        ObjectType::ObjectOperator => "DROP OPERATOR",
        ObjectType::ObjectOpfamily => "DROP OPERATOR FAMILY",
        ObjectType::ObjectPublication => "DROP PUBLICATION",
        ObjectType::ObjectRule => "DROP RULE",
        ObjectType::ObjectStatisticExt => "DROP STATISTICS",
        ObjectType::ObjectTransform => "DROP TRANSFORM",
        ObjectType::ObjectTrigger => "DROP TRIGGER",
        ObjectType::ObjectTsconfiguration => "DROP TEXT SEARCH CONFIGURATION",
        ObjectType::ObjectTsdictionary => "DROP TEXT SEARCH DICTIONARY",
        ObjectType::ObjectTsparser => "DROP TEXT SEARCH PARSER",
        ObjectType::ObjectTstemplate => "DROP TEXT SEARCH TEMPLATE",
        _ => return None,
    })
}

/// The last part of its name. For a cast, that is the type that it gives.
fn own_name(object: &Node) -> Result<String> {
    let Some(last) = items(object).last() else { return Ok(String::new()) };
    let parts = match kind(last)? {
        Kind::ObjectWithArgs(named) => &named.objname[..],
        Kind::TypeName(ty) => &ty.names[..],
        _ => std::slice::from_ref(last),
    };
    Ok(strings(parts)?.pop().unwrap_or_default())
}

pub(super) fn drop_if_exists(drop: &raw::DropStmt) -> Result<Option<Command>> {
    let Some(tag) = tag(drop.remove_type()).filter(|_| drop.missing_ok) else { return Ok(None) };
    let noun = tag["DROP ".len()..].to_lowercase();
    let notice = |object| Ok(format!("{noun} \"{}\" does not exist, skipping", own_name(object)?));
    Ok(Some(Command::DropNothing { tag, notices: drop.objects.iter().map(notice).collect::<Result<_>>()? }))
}
