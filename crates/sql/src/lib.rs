//! PostgreSQL's dialect: parsing, and binding names and types.
//!
//! [`parse`] checks syntax and needs no catalog. [`bind`] looks names up in an [`Environment`] and gives a
//! [`Statement`]: a logical plan, changes to the catalog, or an order to the session. Binding changes nothing, so a
//! statement can be bound again at a later snapshot.
//!
//! The plain modules at the bottom hold the trees (`ast`, `command`, `parsed`, `statement`), and `syntax` parses text into them.
//! Above it lies the state of binding (`binder`, `scope`), and then `scalar`, `query`, `write`, `routine` and `stored`,
//! each of which imports only from those before it. They all add methods to one `Binder`, through which they recur
//! into each other as the grammar does. Above them, `define` and `copy` (which may create its log) add methods to a
//! `Definer`, which holds a `Binder` and the changes to the catalog. `dispatch` is the entry point.
//!
//! Invariant: whatever is accepted means what it means in PostgreSQL 15. Syntax that is parsed and not implemented
//! gives 0A000, which is why syntax trees are taken apart without `..` wherever a field could change an answer.

mod assertion;
mod ast;
mod binder;
mod blame;
mod branches;
mod calls;
mod collation;
mod column_collations;
mod column_names;
mod column_rights;
mod command;
mod copy;
mod copy_options;
mod database_command;
mod declarations;
mod deferred;
mod define;
mod dispatch;
mod domains;
mod earlier_writes;
mod effects;
mod enums;
mod enums_of_moments;
mod environment;
mod external;
mod feed;
mod fixed_columns;
mod for_update;
mod foreign_key_hints;
mod foreign_keys;
mod in_memory;
mod interval_fields;
mod invocation;
mod keyed_feed;
mod keywords;
mod locks;
mod mentions;
mod merge;
mod modifiers;
mod node_id;
mod on_conflict;
mod orphans;
mod other_locale;
mod output_names;
mod parameters;
mod parsed;
mod partition_command;
mod partitions;
mod past;
mod policy_command;
mod prepared_literals;
mod program_builder;
mod proposed_keys;
mod query;
mod recorder;
mod refusal;
mod relation;
mod replicated_rows;
mod rights;
mod routine;
mod routine_command;
mod row_security;
mod row_shapes;
mod scalar;
mod scan_of_rows;
mod scope;
mod sequence_functions;
mod sequence_uses;
mod set_functions;
mod size_limits;
mod statement;
mod stored;
mod subscription_command;
mod syntax;
mod system_state;
mod type_command;
mod type_name;
mod unique_keys;
mod user_types;
mod validation;
mod variables;
mod write;
mod write_steps;

pub use assertion::Assertion;
pub use database_command::Vacancy;
pub use declarations::TypeResolver;
pub use define::inherited_keys::{inherited_key_id, inherited_keys};
pub use dispatch::{Bound, bind};
pub use environment::{Environment, Survey};
pub use for_update::search_for_locked_rows;
pub use in_memory::InMemory;
pub use invocation::{CallKey, CallResult, Callee, Invocation, Repeats, SpilledRows};
pub use orphans::Orphans;
pub use other_locale::check_restored_table;
pub use parameters::Parameters;
pub use parsed::{Parsed, Summary};
pub use past::moment_of;
pub use prepared_literals::read_literals;
pub use program_builder::{Label, ProgramBuilder};
pub use proposed_keys::{contested_keys, recorded_values};
pub use routine::{callee_of, is_borrowed};
pub use scan_of_rows::ScanOfRows;
pub use statement::{
    ClonedRows, Discard, ExplainStyle, Fetch, IfMet, Isolation, KeyChanges, KeyEvent, MatchedBy, ProposedKeys,
    Reference, Reorganize, Reshape, Statement, TableClone, Target, TransactionMode, Validation, Write, WriteVerb,
};
pub use stored::{Printer, Reader};
pub use subscription_command::{Refresh, SubscriptionAction, SubscriptionOptions, SubscriptionStatement};
pub use syntax::{parse, parse_for_client, parse_name, parse_type, without_passwords};
pub use system_state::{SESSION_SETTINGS, SYSTEM_STATE, state_read_in};
pub use type_name::ROW_ARRAY_OFFSET;
pub use type_name::is_built_in_type;
pub use variables::{Collation, Content, DeclaredType, NameConflict, Strictness, Variable, Variables};
pub use write_steps::steps_of_write;
