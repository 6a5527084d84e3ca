//! `nextval` and its kin, and reading a sequence as a table.
//!
//! Rights are checked when a function runs, as in PostgreSQL, since only then is every sequence known.

use expr::{Coercion, Expr};
use model::{ObjectId, Registry, Result, SqlState, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::scalar::{coerce_or, no_such_function};
use crate::scope::{Field, Source};

fn oid_literal(sequence: ObjectId) -> Expr {
    Expr::Literal(Value::Int(sequence.0.into()), Type::Oid)
}

impl Binder<'_> {
    pub fn sequence_function(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        let unknown = no_such_function(name, &args);
        let mut sequence = None;
        if let Some(first) = args.first_mut() {
            let named = std::mem::replace(first, Expr::TRUE);
            let is_computed = named.ty() != Type::Unknown;
            let named = coerce_or(named, Type::Reg(Registry::Class), Coercion::Implicit, |_| unknown.clone())?;
            *first = expr::coerce(named, Type::Oid, Coercion::Explicit)?;
            // A segment has no catalog, and so must be given the number.
            match if first.is_volatile() { Ok(None) } else { self.constant(first) } {
                Ok(None) => {}
                Ok(Some(oid)) => {
                    *first = Expr::Literal(oid.clone(), Type::Oid);
                    sequence = Some(oid);
                }
                // A computed name that means nothing fails only when a row needs it, and so uses no sequence.
                Err(error) if is_computed && matches!(&error.state.as_str()[..2], "22" | "3F" | "42") => {
                    sequence = Some(Value::Null)
                }
                Err(error) => return Err(error),
            }
        }
        match name {
            "nextval" => self.sequence_uses.advanced.push(sequence),
            "currval" | "lastval" => self.sequence_uses.read.push(sequence),
            _ => self.sequence_uses.set.push(sequence),
        }
        let call = expr::call(&format!("({name})"), args);
        call.map_err(|error| if error.state == SqlState::UNDEFINED_FUNCTION { unknown } else { error })
    }

    pub fn next_identity(&mut self, sequence: ObjectId) -> Result<Expr> {
        self.sequence_uses.advanced.push(Some(Value::Int(sequence.0.into())));
        expr::call("(identity)", vec![oid_literal(sequence)])
    }

    /// `log_cnt` counts values of PostgreSQL's own reserve.
    pub fn read_sequence(&mut self, sequence: ObjectId) -> Result<(Logical, Source)> {
        let ask = |function| expr::call(function, vec![oid_literal(sequence)]);
        let outputs =
            [("last_value", ask("(last_value)")?), ("log_cnt", Expr::bigint(0)), ("is_called", ask("(is_called)")?)];
        let names = outputs.each_ref().map(|(name, _)| (*name).to_owned());
        let (plan, columns) = self.project(Logical::unit(), outputs)?;
        Ok((
            plan,
            Source::anonymous(names.into_iter().zip(columns).map(|(name, column)| Field { name, column }).collect()),
        ))
    }
}
