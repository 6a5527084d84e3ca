//! Column files from the outside: rows are written, and scans are compared with plain loops over the same rows.

mod corruption;
mod encoded;
mod from_disk;
mod generate;
mod hints;
mod jumps;
mod key_filters;
mod layout;
mod lookups;
mod many_files;
mod scans;
mod statistics;
mod table;
mod text;
mod time_order;
