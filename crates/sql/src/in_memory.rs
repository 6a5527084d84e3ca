//! An environment with no cluster behind it, for checking stored text, and for tests of the binder and of its plans.

use std::cell::Cell;
use std::sync::Arc;

use model::catalog::{Catalog, DEFAULT_SCHEMA, Numbering, Routine};
use model::scram::Salt;
use model::{Result, RoleId, SqlError, Type, Value};
use plan::logical::Query;

use crate::{Bound, Environment, Parameters, Statement, Survey, bind, parse};

#[derive(Default)]
pub struct InMemory {
    pub catalog: Catalog,
    pub context: expr::Context,
    /// How many segments new tables lie on. By default it is all, however many the planner is told there are.
    pub new_table_segments: Option<u16>,
    /// If this is set, a binding may ask for calls, and every routine's body is taken to do nothing but call this function.
    pub called_by_routines: Option<String>,
    /// The current user, if that is not the first superuser.
    pub role: Option<RoleId>,
    /// Whether it knows the types of `current_user` and its kin.
    has_session_names: bool,
    ids_used: Cell<u64>,
    numbering: Numbering,
}

impl InMemory {
    pub fn new() -> Self {
        Self::default()
    }

    /// For text that is bound, and never run.
    pub(crate) fn for_checking(catalog: Catalog) -> Self {
        let mut environment = Self { catalog, has_session_names: true, ..Self::default() };
        environment.context.enums = environment.catalog.enums();
        environment
    }

    /// Applies the catalog changes of some statements. No rows are kept.
    pub fn define(&mut self, sql: &str) -> Result<()> {
        for parsed in parse(sql)? {
            let changes = match bind(&parsed, self, Parameters::Values(&[]))?.statement {
                Statement::Define { changes, .. } => changes,
                Statement::Write(write) => write.changes,
                Statement::Reshape(reshape) => reshape.changes,
                _ => Vec::new(),
            };
            self.catalog = self.catalog.with(&changes)?;
        }
        Ok(())
    }

    /// Binds one statement.
    pub fn bind(&self, sql: &str, parameters: Parameters) -> Result<Bound> {
        match parse(sql)?.as_slice() {
            [parsed] => bind(parsed, self, parameters),
            _ => Err(SqlError::internal("expected exactly one statement")),
        }
    }

    /// The plan of one statement that reads or writes rows.
    pub fn query(&self, sql: &str) -> Result<Query> {
        let statement = self.bind(sql, Parameters::Values(&[]))?.statement;
        statement.query().cloned().ok_or_else(|| SqlError::internal("expected a statement that has a plan"))
    }
}

impl Environment for InMemory {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn context(&self) -> &expr::Context {
        &self.context
    }

    fn current_role(&self) -> RoleId {
        self.role.unwrap_or(RoleId::BOOTSTRAP)
    }

    fn session_role(&self) -> RoleId {
        RoleId::BOOTSTRAP
    }

    fn search_path(&self) -> Vec<String> {
        vec![DEFAULT_SCHEMA.to_owned()]
    }

    fn temp_schema(&self) -> String {
        "pg_temp_1".to_owned()
    }

    fn fresh_id(&self) -> u64 {
        self.ids_used.replace(self.ids_used.get() + 1)
    }

    fn segments(&self) -> u16 {
        u16::MAX
    }

    fn new_table_segments(&self) -> u16 {
        self.new_table_segments.unwrap_or(self.segments())
    }

    fn runs_calls(&self) -> bool {
        self.called_by_routines.is_some()
    }

    fn survey(&self, _: &Arc<Routine>) -> Result<Survey> {
        let called = self.called_by_routines.iter().cloned().collect();
        Ok(Survey { has_effect: !self.runs_calls(), called, ..Survey::default() })
    }

    fn fresh_object(&self) -> model::ObjectId {
        self.numbering.fresh_object(self.catalog())
    }

    fn fresh_role(&self) -> Result<RoleId> {
        self.numbering.fresh_role(self.catalog())
    }

    fn fresh_salt(&self) -> Salt {
        Salt::default()
    }

    fn check_setting(&self, _: &str, value: Option<&str>) -> Result<Option<String>> {
        Ok(value.map(str::to_owned))
    }

    fn session_function(&self, name: &str, args: &[(Value, Type)]) -> Option<Result<(Value, Type)>> {
        let ty = match (name, args) {
            ("current_user" | "session_user" | "current_database" | "current_catalog" | "current_schema", []) => {
                Type::Name
            }
            ("current_setting", [_] | [_, _]) => Type::Text,
            _ => return None,
        };
        self.has_session_names.then_some(Ok((Value::Null, ty)))
    }
}
