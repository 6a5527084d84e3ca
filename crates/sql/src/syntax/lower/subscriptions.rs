//! CREATE, ALTER and DROP SUBSCRIPTION.

use grammar::raw::node::Node as Kind;
use grammar::raw::{self, AlterSubscriptionType as Alter, Node, ObjectType};
use itertools::Itertools;
use model::catalog::Lsn;
use model::{Result, SqlError, SqlState};

use super::roles::role_name;
use super::{kind, malformed, options, required, string, strings, value_text};
use crate::command::Command;
use crate::subscription_command::SubscriptionCommand;
use crate::syntax::syntax_error;
use crate::{Refresh, SubscriptionAction as Action, SubscriptionOptions};

const OF_SET: &str = "slot_name disable_on_error synchronous_commit binary streaming";
const OF_CREATE: &str = "connect enabled create_slot copy_data two_phase";

/// `None` for any other statement.
pub(super) fn statement(node: &Kind) -> Result<Option<Command>> {
    let (name, command) = match node {
        Kind::CreateSubscriptionStmt(create) => {
            let action = Action::Create {
                connection: create.conninfo.clone(),
                publications: publications(&create.publication)?,
                options: given(&create.options, &format!("{OF_SET} {OF_CREATE}"))?,
            };
            (create.subname.clone(), SubscriptionCommand::Act(action))
        }
        Kind::AlterSubscriptionStmt(alter) => (alter.subname.clone(), SubscriptionCommand::Act(alteration(alter)?)),
        Kind::DropSubscriptionStmt(drop) => {
            (drop.subname.clone(), SubscriptionCommand::Act(Action::Drop { if_exists: drop.missing_ok }))
        }
        Kind::RenameStmt(rename) if rename.rename_type() == ObjectType::ObjectSubscription => {
            (string(required(&rename.object)?)?, SubscriptionCommand::Rename(rename.newname.clone()))
        }
        Kind::AlterOwnerStmt(alter) if alter.object_type() == ObjectType::ObjectSubscription => {
            (string(required(&alter.object)?)?, SubscriptionCommand::Give(role_name(required(&alter.newowner)?)?))
        }
        _ => return Ok(None),
    };
    Ok(Some(Command::Subscription(name, Box::new(command))))
}

fn alteration(alter: &raw::AlterSubscriptionStmt) -> Result<Action> {
    let given = |allowed| given(&alter.options, allowed);
    let refresh = |options: &SubscriptionOptions| Refresh { copies_data: options.copy_data.unwrap_or(true) };
    let of_publications = |action: fn(Vec<String>, Option<Refresh>) -> Action| {
        let options = given("refresh copy_data")?;
        Ok(action(publications(&alter.publication)?, options.refresh.unwrap_or(true).then(|| refresh(&options))))
    };
    match alter.kind() {
        Alter::AlterSubscriptionOptions => given(OF_SET).map(Action::Set),
        Alter::AlterSubscriptionConnection => Ok(Action::SetConnection(alter.conninfo.clone())),
        Alter::AlterSubscriptionSetPublication => of_publications(Action::SetPublications),
        Alter::AlterSubscriptionAddPublication => of_publications(Action::AddPublications),
        Alter::AlterSubscriptionDropPublication => of_publications(Action::DropPublications),
        Alter::AlterSubscriptionRefresh => Ok(Action::Refresh(refresh(&given("copy_data")?))),
        Alter::AlterSubscriptionEnabled => given("enabled")?.enabled.map(Action::SetEnabled).ok_or_else(malformed),
        Alter::AlterSubscriptionSkip => given("lsn")?.lsn.map(Action::Skip).ok_or_else(malformed),
        Alter::Undefined => Err(malformed()),
    }
}

fn publications(nodes: &[Node]) -> Result<Vec<String>> {
    let names = strings(nodes)?;
    if let Some(name) = names.iter().duplicates().next() {
        let message = format!("publication name \"{name}\" used more than once");
        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok(names)
}

fn given(nodes: &[Node], allowed: &str) -> Result<SubscriptionOptions> {
    let written = options(nodes)?;
    if !written.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax_error("conflicting or redundant options"));
    }
    let mut given = SubscriptionOptions::default();
    for (name, value) in written {
        let value = value.map(word).transpose()?;
        let text = || value.as_deref().ok_or_else(|| syntax_error(format!("{name} requires a parameter")));
        let unless_none = || text().map(|text| (text != "none").then_some(text));
        let truth = || match value.as_deref().map(str::to_ascii_lowercase).as_deref() {
            None | Some("true" | "on" | "1") => Ok(Some(true)),
            Some("false" | "off" | "0") => Ok(Some(false)),
            _ => Err(syntax_error(format!("{name} requires a Boolean value"))),
        };
        match name {
            _ if !allowed.split(' ').contains(&name) => {
                return Err(syntax_error(format!("unrecognized subscription parameter: \"{name}\"")));
            }
            "connect" => given.connect = truth()?,
            "enabled" => given.enabled = truth()?,
            "create_slot" => given.create_slot = truth()?,
            "copy_data" => given.copy_data = truth()?,
            "refresh" => given.refresh = truth()?,
            "disable_on_error" => given.disable_on_error = truth()?,
            "slot_name" => given.slot_name = Some(unless_none()?.map(str::to_owned)),
            "lsn" => given.lsn = Some(unless_none()?.map(lsn).transpose()?),
            "two_phase" if truth()? == Some(true) => return Err(SqlError::unsupported("two_phase")),
            // These choose how changes travel or are flushed, and not what the tables come to hold.
            "synchronous_commit" => drop(text()?),
            _ => drop(truth()?),
        }
    }
    Ok(given)
}

/// The grammar takes a bare word such as `off` for the name of a type.
fn word(node: &Node) -> Result<String> {
    if let Kind::TypeName(name) = kind(node)? { Ok(strings(&name.names)?.join(".")) } else { value_text(node) }
}

fn lsn(text: &str) -> Result<Lsn> {
    let invalid = || SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid WAL location (LSN): {text}"));
    Lsn::parse(text).filter(|lsn| *lsn != Lsn(0)).ok_or_else(invalid)
}
