//! How a function is declared.

use expr::system::{Pending, Signature, SystemMeaning};
use model::{ObjectId, Result, Type, Value};

/// One whose formula reads a `State`.
pub struct Function<State> {
    pub(crate) signature: Signature,
    formula: fn(&State, Args) -> Result<Value>,
    pub(crate) preparation: Option<fn(&State) -> Pending<()>>,
}

/// A NULL argument gives NULL, and the formula is not asked.
pub const fn function<State>(
    name: &'static str,
    parameters: &'static [Type],
    returns: Type,
    formula: fn(&State, Args) -> Result<Value>,
) -> Function<State> {
    let signature = Signature { name, parameters, returns, is_volatile: false, is_strict: true, meaning: None };
    Function { signature, formula, preparation: None }
}

impl<State> Function<State> {
    /// It does something, so it is called once for each row that reaches it, and never in advance.
    pub const fn volatile(mut self) -> Self {
        self.signature.is_volatile = true;
        self
    }

    pub const fn sees_nulls(mut self) -> Self {
        self.signature.is_strict = false;
        self
    }

    pub const fn means(mut self, meaning: SystemMeaning) -> Self {
        self.signature.meaning = Some(meaning);
        self
    }

    /// It looks up a name, or spells one, by the search path. That goes without saying if it gives a `regclass` or the like.
    pub const fn uses_search_path(self) -> Self {
        self.means(SystemMeaning::UsesSearchPath)
    }

    /// A formula may not wait. This runs before any statement that might call it, and leaves what it fetches in the
    /// state.
    pub const fn prepared_by(self, preparation: fn(&State) -> Pending<()>) -> Self {
        Self { preparation: Some(preparation), ..self }
    }

    pub(crate) fn call(&self, state: &State, args: &[Value]) -> Result<Value> {
        if self.signature.is_strict && args.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        (self.formula)(state, Args { values: args, signature: &self.signature })
    }
}

/// A call's arguments, which have their parameters' types.
#[derive(Clone, Copy)]
pub struct Args<'a> {
    pub values: &'a [Value],
    pub signature: &'a Signature,
}

impl<'a> Args<'a> {
    pub fn int(self, position: usize) -> i64 {
        self.values[position].as_int().expect("the parameter is a number") as i64
    }

    /// Of an `oid`, a `regclass` or the like.
    pub fn object(self, position: usize) -> ObjectId {
        match &self.values[position] {
            Value::Bytes(named) => ObjectId(expr::reg_parts(named).0),
            _ => ObjectId(self.int(position) as u32),
        }
    }

    pub fn text(self, position: usize) -> &'a str {
        let Value::Text(text) = &self.values[position] else { unreachable!("the parameter is text") };
        text
    }

    pub fn elements(self, position: usize) -> impl Iterator<Item = Value> {
        let Value::Bytes(array) = &self.values[position] else { unreachable!("the parameter is an array") };
        expr::array_elements(array, self.signature.parameters[position])
    }

    /// False for one that was left out.
    pub fn is_true(self, position: usize) -> bool {
        self.values.get(position) == Some(&Value::Bool(true))
    }
}
