//! Asks the [`System`] about each row.

use std::sync::Arc;

use model::{Result, Type, Value};

use crate::system::{System, SystemFunction};
use crate::vector::Datum;
use crate::vector::cell::check_size;

pub(super) struct SystemFunctionCall {
    pub system: Arc<dyn System>,
    pub function: SystemFunction,
}

impl SystemFunctionCall {
    pub fn apply(&self, args: &[Datum], rows: usize, ty: Type) -> Result<Datum> {
        let scalar = !self.function.is_volatile && args.iter().all(|arg| arg.is_scalar());
        let mut answers = Vec::new();
        let mut bytes = 0;
        for row in 0..if scalar { 1 } else { rows } {
            memory::preemption_point();
            let value = |arg: &Datum| Value::from_array(arg.array(), if arg.is_scalar() { 0 } else { row });
            let values: Vec<_> = args.iter().map(value).collect();
            let answer = memory::sharing_state(|| self.system.call(self.function.id, &values))?;
            bytes += answer.heap_bytes();
            check_size(bytes)?;
            answers.push(answer);
        }
        Ok(Datum::new(Value::to_array(ty.layout(), &answers), scalar))
    }
}
