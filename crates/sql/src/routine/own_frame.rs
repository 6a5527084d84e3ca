//! Inlines or compiles a SECURITY DEFINER function, or one with `SET search_path`, that is called for each row.
//!
//! A plan has no role and no search path: both are spent in binding it. So the body is bound with the function's own, and
//! then runs on the segments like any other. That holds only if nothing in it asks for them at run time, as the catalog's
//! functions, sequences and interpreted calls do. Such a body is refused.
//!
//! Invariant: no expression of the caller's is evaluated on a value that the body has read, but for a call's own result.

use expr::system::SystemMeaning::ReadsSetting;
use expr::{Expr, Meaning};
use model::{Result, RoleId, SqlError, Value};

use super::lookup::Call;
use crate::SYSTEM_STATE;
use crate::binder::Binder;
use crate::calls::Frame;
use crate::system_state::is_object_name;

const SEARCH_PATH: &str = "search_path";

fn refusal(what: &str) -> SqlError {
    SqlError::unsupported(format!("{what} in a function with SECURITY DEFINER or SET that is called for each row"))
        .hint("Call it with constant arguments, or have it only read tables and compute.")
}

/// Whether one node of an expression may depend on the role or the search path when it runs.
fn needs_session(part: &Expr) -> bool {
    match part {
        // The users' own settings are the same in every frame.
        Expr::SystemFunctionCall { function, args, .. } if function.meaning == Some(ReadsSetting) => {
            !matches!(args.first(), Some(Expr::Literal(Value::Text(name), _)) if name.contains('.') && !name.to_lowercase().starts_with("ledgerline."))
        }
        Expr::SystemFunctionCall { .. } => true,
        _ => part.meaning() == Some(Meaning::Sleep) || part.moves_sequence() || part.reads_sequence(),
    }
}

impl Binder<'_> {
    /// The value of a call whose body needs a frame of its own, if the session cannot make it and a plan can.
    pub(super) fn value_in_own_frame(&mut self, call: &Call) -> Result<Option<Expr>> {
        let Some(frame) = self.frame_of(call)? else { return Ok(None) };
        let is_definers = call.callee.routine.is_security_definer;
        let hides_values = is_definers && frame.role != self.user();
        let tables_before = self.calls.tables_read.len();
        let outer = self.calls.frame.replace(frame);
        let value = self.inline_value(call).and_then(|inlined| match inlined {
            Some(value) => Ok(Some(value)),
            None => self.may_vary(&call.callee.routine).and_then(|is_volatile| self.compiled_value(call, is_volatile)),
        });
        self.calls.frame = outer;
        let Some(value) = value? else { return Ok(None) };
        if self.calls.tables_read[tables_before..].contains(&SYSTEM_STATE) {
            return Err(refusal("reading the catalog, a sequence or an external table"));
        }
        self.columns.note_hidden_read(hides_values);
        // A condition on the result could otherwise sink into the body's scans. A policy's verdict may, and so become a join.
        let is_verdict = !self.policies.is_empty() && value.ty() == model::Type::Bool;
        if hides_values && !is_verdict && self.deferred.any_in(&value) {
            return self.opaque(call, value).map(Some);
        }
        Ok(Some(value))
    }

    fn frame_of(&self, call: &Call) -> Result<Option<Frame>> {
        let routine = &call.callee.routine;
        let sets_only_path = routine.settings.iter().all(|(name, _)| name == SEARCH_PATH);
        let has_own = routine.is_security_definer || !routine.settings.is_empty();
        let is_left_to_session =
            self.calls.frame.is_none() && !self.calls.is_compiling && self.has_constant_arguments(call);
        // In the past nobody borrows rights, and only the session knows the exceptions.
        let is_of_past = self.other_moment.is_some() || self.environment.as_of().is_some();
        if !has_own || !sets_only_path || is_left_to_session || is_of_past || self.calls.are_only_defined {
            return Ok(None);
        }
        let role = match self.catalog.access(routine.id).filter(|_| routine.is_security_definer) {
            Some(access) => {
                self.drift().map_or(Ok(()), |drift| drift.check_owner(self.user(), routine.id))?;
                access.owner
            }
            None => self.user(),
        };
        let inherited = self.calls.frame.as_ref().and_then(|outer| outer.setting.clone());
        let setting = routine.settings.last().map(|(_, path)| path.clone()).or(inherited);
        let Some(search_path) = self.environment.search_path_as(role, setting.as_deref()) else { return Ok(None) };
        Ok(Some(Frame { routine: routine.id, role, setting, search_path }))
    }

    /// The role whose rights what is being bound has.
    pub fn user(&self) -> RoleId {
        let role =
            self.calls.frame.as_ref().map(|frame| frame.role).or(self.new_schema.as_ref().map(|(_, owner)| *owner));
        role.unwrap_or_else(|| self.environment.current_role())
    }

    pub fn search_path(&self) -> Vec<String> {
        let of_statement =
            || self.new_schema.iter().map(|(name, _)| name.clone()).chain(self.environment.search_path()).collect();
        self.calls.frame.as_ref().map_or_else(of_statement, |frame| frame.search_path.clone())
    }

    /// Takes each call and each expression as it is bound.
    pub fn check_suits_frame(&self, value: &Expr) -> Result<()> {
        match value {
            _ if self.calls.frame.is_none() || !needs_session(value) || value.is_stand_in() => Ok(()),
            Expr::SystemFunctionCall { function, .. } => Err(refusal(&format!("calling {}", function.name))),
            _ => Err(refusal("a call with an effect")),
        }
    }

    /// A cast such as `'t'::regclass` would look its name up by the session's path.
    pub(super) fn check_names_no_object(&self, constant: &Expr) -> Result<()> {
        match self.calls.frame.is_some() && is_object_name(constant.ty()) {
            true => Err(refusal("naming a sequence or another object in a text")),
            false => Ok(()),
        }
    }

    /// The answer of a function such as `current_user`, if a frame changes it.
    pub fn session_function_in_frame(&self, name: &str) -> Result<Option<Expr>> {
        match name {
            _ if self.calls.frame.is_none() => Ok(None),
            "current_user" => {
                Ok(Some(Expr::Literal(Value::Text(self.catalog.roles().name_of(self.user())), model::Type::Name)))
            }
            "current_schema" => Err(refusal("calling current_schema")),
            _ => Ok(None),
        }
    }
}
