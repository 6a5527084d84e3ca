//! A static that is made when it is first used.
//!
//! The first user may be a query that is then refused a block. That would poison the standard library's `LazyLock` for
//! every later query, so `clippy.toml` forbids that type.

use std::ops::Deref;
use std::sync::OnceLock;

/// Its value is made inside [`crate::charge_to_process`].
pub struct Global<T> {
    value: OnceLock<T>,
    make: fn() -> T,
}

impl<T> Global<T> {
    pub const fn new(make: fn() -> T) -> Self {
        Self { value: OnceLock::new(), make }
    }
}

impl<T> Deref for Global<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value.get_or_init(|| crate::charge_to_process(self.make))
    }
}
