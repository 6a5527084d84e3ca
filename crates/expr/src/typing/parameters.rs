//! Learns the types of untyped parameters from the coercions that are applied to them.
//!
//! As in PostgreSQL, the first coercion decides. Any code that builds an expression may apply one, and the expression may
//! then be put aside or dropped. So [`coerce`](super::coerce) itself notes the type, for the thread that is binding.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::marker::PhantomData;

use model::Type;

type Types = BTreeMap<u16, Type>;

thread_local! {
    static INFERRED: RefCell<Option<Types>> = const { RefCell::new(None) };
}

/// While it lasts, this thread's coercions of parameters are noted.
pub struct ParameterInference {
    /// Those of a statement whose binding has led to this one's.
    outer: Option<Types>,
    _not_send: PhantomData<*const ()>,
}

impl ParameterInference {
    pub fn begin() -> Self {
        Self { outer: INFERRED.replace(Some(Types::new())), _not_send: PhantomData }
    }

    /// The type that a parameter has taken since the innermost inference began.
    pub fn type_of(number: u16) -> Option<Type> {
        INFERRED.with_borrow(|types| types.as_ref()?.get(&number).copied())
    }

    pub(super) fn note(number: u16, ty: Type) {
        INFERRED.with_borrow_mut(|types| {
            if let Some(types) = types {
                types.entry(number).or_insert(ty.unconstrained());
            }
        });
    }
}

impl Drop for ParameterInference {
    fn drop(&mut self) {
        INFERRED.set(self.outer.take());
    }
}
