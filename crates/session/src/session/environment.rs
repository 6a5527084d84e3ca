//! What the binder may ask of a session.

use std::sync::Arc;

use dispatch::ReadView;
use model::catalog::{Catalog, CatalogChange, Drift, Moment, Past, Privileges, QualifiedName, Relation, Routine};
use model::scram::Salt;
use model::{ObjectId, Result, RoleId, SqlError, SqlState, Type, Value};
use system::IntoValue;

use super::Session;
use super::setting_calls::DATE_STYLE;
use crate::provisions::Supply;
use crate::settings::{self, SERVER_VERSION, Settings};
use crate::settings::{DAY_FIRST, SAME_ORDER};
use crate::transaction::Transaction;
use crate::xact_id;

pub(crate) struct Environment<'a> {
    pub session: &'a Session,
    pub supply: Supply<'a>,
    pub view: &'a ReadView,
    pub context: expr::Context,
    /// The settings as the statement's own calls have left them. Its names are still looked up by the session's.
    pub present: &'a Settings,
}

impl Environment<'_> {
    fn search_path_of(&self, settings: &Settings, user: RoleId) -> Vec<String> {
        settings.search_path(&self.view.catalog.roles().name_of(user), self.session.temp_schema.name())
    }

    fn usable_by(&self, user: RoleId, mut schemas: Vec<String>) -> Vec<String> {
        let catalog = &self.view.catalog;
        schemas.retain(|name| {
            *name == self.session.temp_schema.name()
                || catalog.schema_id(name).is_none_or(|id| catalog.privileges(user, id).contains(Privileges::USAGE))
        });
        schemas
    }
}

impl sql::Environment for Environment<'_> {
    fn catalog(&self) -> &Catalog {
        &self.view.catalog
    }

    fn drift(&self) -> Option<&Drift> {
        self.view.drift.as_deref()
    }

    fn as_of(&self) -> Option<&Arc<Past>> {
        self.view.as_of.as_ref()
    }

    fn past(&self, moment: &Moment) -> Option<(usize, Arc<Past>)> {
        // Under `ledgerline.as_of` the present comes first.
        self.supply.past(moment).map(|(position, past)| (position + usize::from(self.view.as_of.is_some()), past))
    }

    fn dropped_table(
        &self,
        name: &QualifiedName,
        catalog: &Catalog,
    ) -> Result<Option<(ObjectId, model::CommitNumber, RoleId)>> {
        let committed = self.view.snapshot.catalog().within(catalog.current_database());
        let namesake = committed.find(name).and_then(Relation::as_table);
        if namesake.is_some_and(|table| self.view.work.catalog.contains(&CatalogChange::Drop(table.id))) {
            let problem = format!("table \"{}\" was dropped by this transaction", name.name);
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, problem)
                .hint("ROLLBACK brings it back. To UNDROP an earlier table of that name, rename this one instead."));
        }
        let dropped = self.view.snapshot.state().timeline().into_iter().flat_map(|it| it.dropped_tables(catalog));
        // Otherwise anyone could hide a table from its owner, by dropping another of that name.
        let is_anothers = |owner| !catalog.roles().has_privileges_of(self.current_role(), owner);
        let found = dropped.filter(|(had, _)| had == name).min_by_key(|(_, it)| is_anothers(it.access.owner));
        Ok(found.map(|(_, it)| (it.id, it.commit, it.access.owner)))
    }

    fn is_restricted(&self) -> bool {
        self.session.routines.scope.is_restricted
    }

    fn callers_of_definers(&self) -> &[RoleId] {
        &self.session.routines.scope.callers_of_definers
    }

    fn has_own_date_order(&self, is_trusted: &dyn Fn(RoleId) -> bool) -> bool {
        let catalog = self.catalog();
        let running = self.session.routines.running().iter().filter_map(|id| catalog.routine(*id));
        let definers = running.filter(|routine| routine.is_security_definer);
        let trusted = definers.filter(|routine| catalog.access(routine.id).is_some_and(|it| is_trusted(it.owner)));
        let of_definers = trusted.flat_map(|routine| &routine.settings);
        let of_database = catalog.database(self.session.database_id).into_iter().flat_map(|it| &it.settings);
        let mut given = of_database.chain(of_definers);
        let style = given.rfind(|(name, value)| name == DATE_STYLE && value != SAME_ORDER);
        style.is_some_and(|(_, value)| value == DAY_FIRST) != self.context().is_day_first
    }

    fn body_owner(&self) -> Option<RoleId> {
        // A portal's statement is the client's, even if a routine fetches from it.
        self.session.routines.scope.body_owner.filter(|_| self.session.portal_names.is_none())
    }

    fn context(&self) -> &expr::Context {
        &self.context
    }

    fn current_role(&self) -> RoleId {
        let names = self.session.portal_names.as_ref().filter(|names| names.has_rights);
        names.map_or_else(|| self.session.current_role(), |names| names.role)
    }

    fn session_role(&self) -> RoleId {
        self.session.session_role()
    }

    fn search_path(&self) -> Vec<String> {
        let catalog = self.catalog();
        let user = self.current_role();
        let temp_schema = self.session.temp_schema.name();
        let schemas = match &self.session.portal_names {
            Some(names) => Settings::schemas_of(&names.search_path, &catalog.roles().name_of(names.role), temp_schema),
            None => self.search_path_of(&self.session.settings, user),
        };
        self.usable_by(user, schemas)
    }

    fn search_path_as(&self, role: RoleId, setting: Option<&str>) -> Option<Vec<String>> {
        let session = self.session;
        let of_portal = session.portal_names.as_ref().map(|names| names.search_path.as_str());
        let setting = setting.or(of_portal).unwrap_or_else(|| session.settings.text("search_path"));
        let schemas = Settings::schemas_of(setting, &self.catalog().roles().name_of(role), session.temp_schema.name());
        Some(self.usable_by(role, schemas))
    }

    fn temp_schema(&self) -> String {
        self.session.temp_schema.name().to_owned()
    }

    fn fresh_id(&self) -> u64 {
        self.supply.fresh_storage()
    }

    fn segments(&self) -> u16 {
        self.view.leader.segments()
    }

    fn new_table_segments(&self) -> u16 {
        self.session.settings.table_segments().unwrap_or(u16::MAX).min(self.view.leader.layout().width())
    }

    fn pins_new_tables(&self) -> bool {
        self.session.settings.table_segments().is_some()
    }

    fn new_table_partitions(&self) -> u32 {
        self.session.settings.table_partitions()
    }

    fn is_replica(&self) -> bool {
        self.view.work.pending_checks.is_replica
    }

    fn is_read_only(&self) -> bool {
        self.session.is_read_only()
    }

    fn survey(&self, routine: &Arc<Routine>) -> Result<sql::Survey> {
        self.session.routines.runtime.survey(routine)
    }

    fn compile(
        &self,
        callee: &sql::Callee,
        arguments: &[expr::Column],
        program: &mut dyn sql::ProgramBuilder,
    ) -> Result<()> {
        let settings = self.session.settings.of_plpgsql();
        self.session.routines.runtime.compile_for_batches(callee, arguments, settings, program)
    }

    fn returned_query(&self, routine: &Arc<Routine>) -> Result<Option<(sql::Parsed, sql::NameConflict)>> {
        self.session.routines.runtime.returned_query(routine, self.session.settings.of_plpgsql())
    }

    fn is_enabled(&self, rule: model::Rule) -> bool {
        model::Rules::without(self.session.settings.disabled_rules()).is_enabled(rule)
    }

    fn runs_calls(&self) -> bool {
        true
    }

    fn has_fixed_snapshot(&self) -> bool {
        self.session.transaction.as_ref().is_some_and(Transaction::has_fixed_snapshot)
    }

    fn checks_function_bodies(&self) -> bool {
        self.session.settings.is_on("check_function_bodies")
    }

    fn applies_row_security(&self) -> bool {
        self.session.settings.is_on("row_security")
    }

    fn fresh_object(&self) -> ObjectId {
        self.supply.fresh_object(self.catalog())
    }

    fn fresh_role(&self) -> Result<RoleId> {
        self.supply.fresh_role(self.catalog())
    }

    fn fresh_salt(&self) -> Salt {
        rand::random()
    }

    fn check_setting(&self, name: &str, value: Option<&str>) -> Result<Option<String>> {
        settings::check_allowed(name, self.catalog().roles().is_superuser(self.current_role()))?;
        value.map(|value| settings::canonical(name, value)).transpose()
    }

    fn session_function(&self, name: &str, args: &[(Value, Type)]) -> Option<Result<(Value, Type)>> {
        let text = |text: Option<String>| (text.map_or(Value::Null, Value::Text), Type::Text);
        let identifier = |name: Option<String>| (name.map_or(Value::Null, Value::Text), Type::Name);
        let session = self.session;
        let client = || session.handle().activity().client.clone();
        let identity = self.present.identity();
        Some(Ok(match (name, args) {
            ("version", []) => {
                text(Some(format!("PostgreSQL {SERVER_VERSION} (Ledgerline {})", env!("CARGO_PKG_VERSION"))))
            }
            ("current_user", []) => identifier(Some(self.catalog().roles().name_of(identity.current_role()))),
            ("session_user", []) => identifier(Some(self.catalog().roles().name_of(identity.session_role()))),
            ("current_database" | "current_catalog", []) => identifier(Some(session.database.clone())),
            ("current_schema", []) => {
                let is_system = |schema: &str| matches!(schema, "pg_catalog" | "information_schema");
                let exists = |schema: &String| {
                    is_system(schema) || *schema == session.temp_schema.name() || self.catalog().has_schema(schema)
                };
                let user = identity.current_role();
                identifier(self.usable_by(user, self.search_path_of(self.present, user)).into_iter().find(exists))
            }
            ("pg_backend_pid", []) => (Value::Int(session.handle().pid.into()), Type::Int4),
            ("pg_client_encoding", []) => identifier(Some(session.client_encoding().name().to_owned())),
            ("inet_client_addr", []) => text(client().map(|(address, _)| address)),
            ("inet_client_port", []) => (client().map(|(_, port)| port).into_value(), Type::Int4),
            ("inet_server_addr", []) => text(session.server_address.map(|address| address.ip().to_string())),
            ("inet_server_port", []) => (session.server_address.map(|address| address.port()).into_value(), Type::Int4),
            ("pg_postmaster_start_time" | "pg_conf_load_time", []) => {
                (crate::system_views::timestamp(session.warehouse.started).into_value(), Type::TimestampTz)
            }
            ("pg_current_xact_id_if_assigned" | "txid_current_if_assigned", []) => {
                let ty = if name.starts_with("txid") { Type::Int8 } else { Type::Xid8 };
                let txn = session.transaction.as_ref().and_then(|transaction| transaction.id());
                (txn.map_or(Value::Null, |txn| Value::Int(xact_id::number(txn))), ty)
            }
            ("pg_current_snapshot" | "txid_current_snapshot", []) => {
                let next = self.view.snapshot.commit().next();
                text(Some(format!("{next}:{next}:")))
            }
            ("pg_is_in_recovery", []) => (Value::Bool(session.leader.is_read_only()), Type::Bool),
            ("pg_current_xact_id" | "txid_current", []) => {
                let ty = if name == "txid_current" { Type::Int8 } else { Type::Xid8 };
                (Value::Int(xact_id::number(self.supply.txn())), ty)
            }
            ("pg_xact_status" | "txid_status", [(id, _)]) => {
                return Some(xact_id::status(&self.supply, id).map(|status| text(status.map(str::to_owned))));
            }
            _ => return None,
        }))
    }
}
