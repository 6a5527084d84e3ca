//! What surrounds an operator while it runs: a thread to run on, a meter, and the resources of its site.

pub mod meter;
pub mod scheduler;
