//! SET and SHOW.
//!
//! A setting that would change an answer is either obeyed or refused. Only hints to PostgreSQL's own planner and
//! memory management, which tools set out of habit, are accepted and ignored.
//!
//! The `ledgerline.*` switches can make a query cost the others far more than it need, so only a superuser sets them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use memory::Global;
use model::catalog::{Catalog, Moment, Role};
use model::units::{KILOBYTES, MILLISECONDS};
use model::{Result, Rule, RuleSet, SqlError, SqlState};
use parking_lot::Mutex;

use crate::client_encoding::ClientEncoding;
use crate::identity::Identity;

pub(crate) const SERVER_VERSION: &str = "15.0";

pub(crate) enum Kind {
    ReadOnly,
    Text,
    Bool,
    Integer(i64, i64),
    Milliseconds,
    /// A size, or -1 for no limit.
    Kilobytes,
    TimeZone,
    DateStyle,
    /// Any of these spellings, whatever their case and punctuation, means the default. Nothing else is supported.
    Only(&'static [&'static str]),
    Isolation,
    Encoding,
    IntervalStyle,
    /// A truth value, or `check`.
    Reuse,
    /// A list of the names of rules.
    Rules,
}

impl Kind {
    pub fn range(&self) -> Option<(i64, i64)> {
        match *self {
            Kind::Integer(least, most) => Some((least, most)),
            Kind::Milliseconds => Some((0, i32::MAX.into())),
            Kind::Kilobytes => Some((-1, i32::MAX.into())),
            _ => None,
        }
    }
}

/// A row of `pg_settings`. Times are in milliseconds.
pub(crate) struct Description {
    pub name: &'static str,
    pub kind: &'static Kind,
    pub value: String,
    pub source: &'static str,
    pub default: &'static str,
    pub after_reset: String,
}

struct Definition {
    name: &'static str,
    default: &'static str,
    kind: Kind,
    /// Whether the client is told of its value unasked.
    reported: bool,
}

const fn setting(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition { name, default, kind, reported: false }
}

const fn reported(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition { name, default, kind, reported: true }
}

pub(crate) const DAY_FIRST: &str = "ISO, DMY";
/// A DateStyle that names only the style of output. It leaves the order of input as it is.
pub(crate) const SAME_ORDER: &str = "ISO";

const DEFINITIONS: &[Definition] = &[
    reported("application_name", "", Kind::Text),
    // The unit of `relpages`.
    setting("block_size", "8192", Kind::ReadOnly),
    setting("bytea_output", "hex", Kind::Only(&["hex"])),
    setting("check_function_bodies", "on", Kind::Bool),
    reported("client_encoding", "UTF8", Kind::Encoding),
    setting("client_min_messages", "notice", Kind::Text),
    reported("DateStyle", "ISO, MDY", Kind::DateStyle),
    setting("default_table_access_method", "columnar", Kind::Only(&["columnar", "heap", "aocolumn", "aorow"])),
    setting("default_tablespace", "", Kind::Only(&["", "pgdefault"])),
    setting("default_transaction_isolation", "read committed", Kind::Isolation),
    reported("default_transaction_read_only", "off", Kind::Bool),
    // Any value above zero asks for the shortest text that reads back exactly.
    setting("extra_float_digits", "1", Kind::Integer(1, 3)),
    setting("idle_in_transaction_session_timeout", "0", Kind::Milliseconds),
    reported("in_hot_standby", "off", Kind::ReadOnly),
    reported("integer_datetimes", "on", Kind::ReadOnly),
    reported("IntervalStyle", "postgres", Kind::IntervalStyle),
    reported("is_superuser", "", Kind::ReadOnly),
    setting("lc_collate", "C", Kind::ReadOnly),
    setting("lc_ctype", "C", Kind::ReadOnly),
    setting("lc_messages", "C", Kind::Only(&["c", "posix"])),
    setting("lc_monetary", "C", Kind::Only(&["c", "posix"])),
    setting("lc_numeric", "C", Kind::Only(&["c", "posix"])),
    setting("lc_time", "C", Kind::Only(&["c", "posix"])),
    setting("lock_timeout", "0", Kind::Milliseconds),
    setting("max_identifier_length", "63", Kind::ReadOnly),
    setting("max_index_keys", "32", Kind::ReadOnly),
    setting("password_encryption", "scram-sha-256", Kind::Only(&["scramsha256"])),
    setting("quote_all_identifiers", "off", Kind::Bool),
    // There are no policies for it to turn off.
    setting("row_security", "on", Kind::Bool),
    setting("search_path", "\"$user\", public", Kind::Text),
    reported("server_encoding", "UTF8", Kind::ReadOnly),
    reported("server_version", SERVER_VERSION, Kind::ReadOnly),
    setting("server_version_num", "150000", Kind::ReadOnly),
    reported("session_authorization", "", Kind::ReadOnly),
    reported("standard_conforming_strings", "on", Kind::Only(&["on", "true"])),
    setting("statement_timeout", "0", Kind::Milliseconds),
    // It only affects the order of rows that have none.
    setting("synchronize_seqscans", "on", Kind::Bool),
    setting("temp_file_limit", "-1", Kind::Kilobytes),
    reported("TimeZone", "UTC", Kind::TimeZone),
    setting("xmloption", "content", Kind::Only(&["content"])),
    // Switches for tests and experiments. None changes an answer.
    setting("ledgerline.bloom_filters", "on", Kind::Bool),
    setting(AS_OF, "", Kind::Text),
    setting("ledgerline.broadcast", "on", Kind::Bool),
    setting("ledgerline.cascades", "on", Kind::Bool),
    setting("ledgerline.decimal_floats", "on", Kind::Bool),
    setting("ledgerline.disabled_rules", "", Kind::Rules),
    setting("ledgerline.early_aggregation", "on", Kind::Bool),
    setting("ledgerline.exaggeration", "0", Kind::Integer(0, u32::MAX as i64)),
    setting("ledgerline.file_rows", "4294967295", Kind::Integer(1, u32::MAX as i64)),
    setting("ledgerline.force_checkpoints", "off", Kind::Bool),
    setting("ledgerline.force_cold_scans", "off", Kind::Bool),
    setting("ledgerline.fingerprints", "on", Kind::Bool),
    setting("ledgerline.force_encodings", "off", Kind::Bool),
    setting("ledgerline.force_mirrors", "off", Kind::Bool),
    setting("ledgerline.force_motions", "off", Kind::Bool),
    setting("ledgerline.force_probes", "off", Kind::Bool),
    setting("ledgerline.force_replanning", "off", Kind::Bool),
    setting("ledgerline.force_resumption", "off", Kind::Bool),
    setting("ledgerline.force_retries", "off", Kind::Bool),
    setting("ledgerline.batch_inserts", "on", Kind::Bool),
    setting("ledgerline.kept_plans", "on", Kind::Bool),
    setting("ledgerline.row_locks", "on", Kind::Bool),
    setting("ledgerline.force_spill", "off", Kind::Bool),
    setting("ledgerline.grid_host_size", "0", Kind::Integer(0, u16::MAX as i64)),
    setting("ledgerline.grid_width", "0", Kind::Integer(0, u16::MAX as i64)),
    setting("ledgerline.hot_keys", "on", Kind::Bool),
    // It has no effect. Roles and databases that release 0.5 stored may have it among their settings.
    setting("ledgerline.kept_groups", "on", Kind::Bool),
    setting("ledgerline.large_blocks", "on", Kind::Bool),
    setting("ledgerline.load_round_bytes", "134217728", Kind::Integer(1, i32::MAX as i64)),
    setting("ledgerline.measured_work", "on", Kind::Bool),
    setting("ledgerline.merged_changes", "on", Kind::Bool),
    setting("ledgerline.mirror_statements", "on", Kind::Bool),
    setting("ledgerline.motion_buffer_bytes", "2097152", Kind::Integer(1, 4 << 20)),
    setting("ledgerline.paged_dictionaries", "on", Kind::Bool),
    setting("ledgerline.reencode", "0", Kind::Integer(0, u32::MAX as i64)),
    setting("ledgerline.resume_results", "on", Kind::Bool),
    setting(REUSE, "on", Kind::Reuse),
    setting("ledgerline.round_milliseconds", "2000", Kind::Integer(1, u32::MAX as i64)),
    setting("ledgerline.runtime_filters", "on", Kind::Bool),
    setting("ledgerline.sized_frames", "on", Kind::Bool),
    setting("ledgerline.speculative_subqueries", "on", Kind::Bool),
    setting("ledgerline.table_partitions", "1", Kind::Integer(1, 10)),
    setting("ledgerline.table_segments", "0", Kind::Integer(0, u16::MAX as i64)),
    setting("ledgerline.time_order", "on", Kind::Bool),
    setting("ledgerline.token_text", "on", Kind::Bool),
    setting("ledgerline.zstd_text", "on", Kind::Bool),
];

/// Turning one of these settings off is short for adding its rules to `ledgerline.disabled_rules`.
const RULE_SHORTHANDS: [(&str, &[Rule]); 5] = [
    ("ledgerline.broadcast", &[Rule::BroadcastJoin]),
    ("ledgerline.early_aggregation", &[Rule::EagerAggregation, Rule::SemiJoinDeduplication]),
    ("ledgerline.hot_keys", &[Rule::SkewJoin, Rule::PiecewiseWindow]),
    ("ledgerline.runtime_filters", &[Rule::RuntimeKeyFilter, Rule::RuntimeRangeFilter]),
    ("ledgerline.speculative_subqueries", &[Rule::SpeculativeSubqueries]),
];

fn is_ignored_hint(name: &str) -> bool {
    const HINTS: [&str; 8] = [
        "enable_",
        "jit",
        "work_mem",
        "statement_mem",
        "optimizer",
        "max_parallel_",
        "synchronous_commit",
        "maintenance_work_mem",
    ];
    HINTS.iter().any(|hint| name.starts_with(hint))
}

fn definition(name: &str) -> Option<&'static Definition> {
    /// A statement reads some sixty settings, by their names in lower case.
    static BY_NAME: Global<HashMap<String, &Definition>> =
        Global::new(|| DEFINITIONS.iter().map(|it| (it.name.to_ascii_lowercase(), it)).collect());
    BY_NAME.get(name).or_else(|| BY_NAME.get(&name.to_ascii_lowercase())).copied()
}

const MAX_BYTES: usize = 64 << 10;

pub(crate) const AS_OF: &str = "ledgerline.as_of";

const REUSE: &str = "ledgerline.reuse";

/// Gives `ledgerline.*` settings other defaults on one coordinator, as in `reuse=off`.
const DEFAULTS_VARIABLE: &str = "LEDGERLINE_DEFAULTS";

fn defaults_from_environment() -> Result<Vec<(String, String)>> {
    let parse = |item: &str| {
        let (name, value) = item.split_once('=').unwrap_or((item, ""));
        let name = format!("ledgerline.{name}");
        let value = canonical(&name, value).map_err(|error| error.detail(format!("It is in {DEFAULTS_VARIABLE}.")))?;
        Ok((name, value))
    };
    std::env::var(DEFAULTS_VARIABLE).unwrap_or_default().split_whitespace().map(parse).collect()
}

/// What one value of [`AS_OF`] meant when it was first read. Clones share it, so it outlasts a rollback.
type PinnedMoment = Arc<OnceLock<Moment>>;

/// Three layers, by lower-case name. A transaction keeps a clone, to go back to if it is rolled back.
#[derive(Clone, Default)]
pub(crate) struct Settings {
    startup: Arc<BTreeMap<String, String>>,
    session: BTreeMap<String, String>,
    /// SET LOCAL, until the transaction ends.
    local: BTreeMap<String, String>,
    /// How many of the running functions will restore each setting. As in PostgreSQL, none does after a plain SET of it.
    overrides: BTreeMap<String, usize>,
    /// The names of users' own settings that were ever set. They then read as empty, so no rollback forgets one.
    own_names: Arc<Mutex<BTreeSet<String>>>,
    /// The same three layers, of who the session is.
    login: Identity,
    identity: Identity,
    local_identity: Option<Identity>,
    /// And of the moment that it reads.
    startup_moment: PinnedMoment,
    session_moment: PinnedMoment,
    local_moment: PinnedMoment,
    /// Tells `in_hot_standby`, which a promotion changes while the session lasts.
    is_standby: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

/// What the local layer held before a function began.
pub(crate) struct Overridden {
    settings: Vec<(String, Option<String>)>,
    identity: Option<Option<Identity>>,
    moment: Option<PinnedMoment>,
}

impl Settings {
    /// What the client gives takes the place of what the role has.
    pub(crate) fn at_startup(role: &Role, catalog: &Catalog, given: &[(String, String)]) -> Result<Self> {
        let roles = catalog.roles();
        let of_database = catalog.database(catalog.current_database()).into_iter().flat_map(|it| &it.settings);
        let mut startup: BTreeMap<_, _> = defaults_from_environment()?.into_iter().collect();
        startup.extend(of_database.chain(&role.settings).cloned());
        for (name, value) in given {
            let name = name.to_lowercase();
            check_allowed(&name, role.is_superuser)?;
            startup.insert(name.clone(), canonical(&name, value)?);
        }
        for (name, value) in &mut startup {
            *value = Self::default().completed(name, std::mem::take(value));
        }
        if let Some(database) = catalog.database(catalog.current_database()) {
            startup.extend(["lc_collate", "lc_ctype"].map(|name| (name.to_owned(), database.libc_locale().to_owned())));
        }
        // As in PostgreSQL, a role that has gone, or may no longer be taken, keeps nobody from logging in.
        let own = Identity::of(role);
        let login = own.with_role(startup.remove("role").as_deref(), roles).unwrap_or(own);
        Ok(Self { startup: Arc::new(startup), identity: login.clone(), login, ..Self::default() })
    }

    pub(crate) fn identity(&self) -> &Identity {
        self.local_identity.as_ref().unwrap_or(&self.identity)
    }

    pub(crate) fn login(&self) -> &Identity {
        &self.login
    }

    pub(crate) fn set_identity(&mut self, identity: Identity, local: bool) {
        match local {
            true => self.local_identity = Some(identity),
            false => {
                self.identity = identity;
                self.local_identity = None;
            }
        }
    }

    pub(crate) fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let default = self.startup.get(name).map(String::as_str).or(definition(name).map(|d| d.default));
        let is_reset = value.is_none();
        let value = self.completed(name, canonical(name, value.or(default).unwrap_or_default())?);
        let bytes = (self.bytes() + value.len()).saturating_sub(self.get(name).map_or(0, str::len));
        if bytes > MAX_BYTES || !self.remember(name) {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the session's settings are too long")
                .hint(format!("Together they may take {} KiB.", MAX_BYTES >> 10)));
        }
        self.local.remove(name);
        if !local {
            self.overrides.remove(name);
        }
        if local { &mut self.local } else { &mut self.session }.insert(name.to_owned(), value);
        if name == AS_OF {
            let moment = if is_reset { self.startup_moment.clone() } else { PinnedMoment::default() };
            *if local { &mut self.local_moment } else { &mut self.session_moment } = moment;
        }
        Ok(())
    }

    /// What the value of [`AS_OF`] that is in force means.
    pub(crate) fn moment(&self) -> &OnceLock<Moment> {
        let layers = [(&self.local, &self.local_moment), (&self.session, &self.session_moment)];
        layers.into_iter().find(|(layer, _)| layer.contains_key(AS_OF)).map_or(&self.startup_moment, |found| found.1)
    }

    /// What a setting becomes if it is now given this canonical value.
    fn completed(&self, name: &str, value: String) -> String {
        if name == "datestyle" && value == SAME_ORDER { self.text(name).to_owned() } else { value }
    }

    /// Notes the name if it is a user's own. Returns false if there is no room for it.
    fn remember(&self, name: &str) -> bool {
        let mut names = self.own_names.lock();
        if !is_users_own(name) || names.contains(name) {
            return true;
        }
        let bytes: usize = names.iter().map(|name| size_of::<String>() + name.len()).sum();
        bytes + name.len() <= MAX_BYTES && names.insert(name.to_owned())
    }

    /// Puts a function's own settings in force, and with them its owner's rights if `owner` is given.
    pub(crate) fn override_with(&mut self, settings: &[(String, String)], owner: Option<&Role>) -> Overridden {
        let identity = owner.map(|owner| self.local_identity.replace(self.identity().acting_as(owner)));
        let moment = settings.iter().any(|(name, _)| name == AS_OF).then(|| std::mem::take(&mut self.local_moment));
        let replace = |(name, value): &(String, String)| {
            self.remember(name);
            *self.overrides.entry(name.clone()).or_default() += 1;
            (name.clone(), self.local.insert(name.clone(), self.completed(name, value.clone())))
        };
        Overridden { settings: settings.iter().map(replace).collect(), identity, moment }
    }

    pub(crate) fn override_as(&mut self, identity: Identity, search_path: String) -> Overridden {
        let overridden = self.override_with(&[("search_path".to_owned(), search_path)], None);
        Overridden { identity: Some(self.local_identity.replace(identity)), ..overridden }
    }

    pub(crate) fn restore(&mut self, Overridden { settings, identity, moment }: Overridden) {
        if let Some(earlier) = moment.filter(|_| self.overrides.contains_key(AS_OF)) {
            self.local_moment = earlier;
        }
        for (name, earlier) in settings.into_iter().rev() {
            let Some(count) = self.overrides.remove(&name) else { continue };
            if count > 1 {
                self.overrides.insert(name.clone(), count - 1);
            }
            match earlier {
                Some(value) => self.local.insert(name, value),
                None => self.local.remove(&name),
            };
        }
        if let Some(earlier) = identity {
            self.local_identity = earlier;
        }
    }

    /// About what a clone takes.
    pub(crate) fn bytes(&self) -> usize {
        let entries = self.startup.iter().chain(&self.session).chain(&self.local);
        entries.map(|(name, value)| 2 * size_of::<(String, String)>() + name.len() + value.len()).sum()
    }

    pub(crate) fn reset_all(&mut self) {
        self.session.clear();
        self.overrides.clear();
        self.local.clear();
    }

    pub(crate) fn end_transaction(&mut self) {
        self.local.clear();
        self.local_identity = None;
    }

    pub(crate) fn in_standby_while(self, is_standby: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_standby: Some(Arc::new(is_standby)), ..self }
    }

    pub(crate) fn get(&self, name: &str) -> Result<&str> {
        if name == "in_hot_standby" && self.is_standby.as_ref().is_some_and(|is_standby| is_standby()) {
            return Ok("on");
        }
        let set = [&self.local, &self.session, &*self.startup].into_iter().find_map(|layer| layer.get(name));
        let set = self.identity().show(name).or(set.map(String::as_str));
        // asyncpg reads `jit` before it looks up a type, and bears no 0A000.
        let value = set.or_else(|| Some(definition(name)?.default)).or((name == "jit").then_some("off"));
        value.or_else(|| self.own_names.lock().contains(name).then_some("")).ok_or_else(|| unrecognized(name))
    }

    pub(crate) fn users_own(&self) -> BTreeMap<String, String> {
        self.chosen(is_users_own)
    }

    /// Those of PostgreSQL's and Ledgerline's own that the session has set.
    pub(crate) fn built_in(&self) -> BTreeMap<String, String> {
        self.chosen(|name| !is_users_own(name))
    }

    fn chosen(&self, is_wanted: fn(&str) -> bool) -> BTreeMap<String, String> {
        let entries = self.startup.iter().chain(&self.session).chain(&self.local);
        let names = entries.map(|(name, _)| name).filter(|name| is_wanted(name));
        names.map(|name| (name.clone(), self.text(name).to_owned())).collect()
    }

    pub(crate) fn proper_name(name: &str) -> &str {
        definition(name).map_or(name, |definition| definition.name)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        DEFINITIONS.iter().map(|definition| (definition.name, self.text(&definition.name.to_lowercase())))
    }

    pub(crate) fn describe(&self) -> Vec<Description> {
        let describe = |&Definition { name, default, ref kind, .. }: &'static Definition| {
            let key = name.to_lowercase();
            let plain = |value: &str| match kind {
                Kind::Milliseconds => MILLISECONDS.parse(value).unwrap_or(0).to_string(),
                Kind::Kilobytes if let Some(kilobytes) = KILOBYTES.parse(value) => kilobytes.to_string(),
                _ => value.to_owned(),
            };
            let layers = [(&self.local, "session"), (&self.session, "session"), (&*self.startup, "client")];
            let source =
                layers.into_iter().find(|(layer, _)| layer.contains_key(&key)).map_or("default", |found| found.1);
            let after_reset = plain(self.startup.get(&key).map_or(default, String::as_str));
            Description { name, kind, value: plain(self.text(&key)), source, default, after_reset }
        };
        DEFINITIONS.iter().map(describe).collect()
    }

    pub(crate) fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let reported = DEFINITIONS.iter().filter(|definition| definition.reported);
        reported.map(|definition| (definition.name, self.text(&definition.name.to_lowercase())))
    }

    pub(crate) fn text(&self, name: &str) -> &str {
        self.get(name).expect("the setting is defined")
    }

    pub(crate) fn is_on(&self, name: &str) -> bool {
        self.text(name) == "on"
    }

    /// `None` for zero, which means no limit.
    pub(crate) fn timeout(&self, name: &str) -> Option<Duration> {
        MILLISECONDS.parse(self.text(name)).filter(|&ms| ms > 0).map(Duration::from_millis)
    }

    /// In bytes.
    pub(crate) fn temp_file_limit(&self) -> Option<u64> {
        KILOBYTES.parse(self.text("temp_file_limit")).map(|kilobytes| kilobytes << 10)
    }

    pub(crate) fn search_path(&self, user: &str, temp_schema: &str) -> Vec<String> {
        Self::schemas_of(self.text("search_path"), user, temp_schema)
    }

    pub(crate) fn schemas_of(search_path: &str, user: &str, temp_schema: &str) -> Vec<String> {
        let schemas = expr::split_identifiers(search_path).into_iter().filter(|schema| !schema.is_empty());
        let resolve = |schema: String| match schema.as_str() {
            "$user" => user.to_owned(),
            "pg_temp" => temp_schema.to_owned(),
            _ => schema,
        };
        schemas.map(resolve).collect()
    }

    pub(crate) fn of_plpgsql(&self) -> plpgsql::Settings {
        plpgsql::Settings::read(|name| self.get(name).ok())
    }

    pub(crate) fn disabled_rules(&self) -> RuleSet {
        let listed: RuleSet = self.text("ledgerline.disabled_rules").parse().expect("it was checked when set");
        let turned_off = RULE_SHORTHANDS.iter().filter(|(name, _)| !self.is_on(name));
        listed.union(turned_off.flat_map(|(_, rules)| rules.iter().copied()).collect())
    }

    /// The most segments that a new table may lie on, as if the cluster had grown since it was made.
    pub(crate) fn table_segments(&self) -> Option<u16> {
        self.text("ledgerline.table_segments").parse().ok().filter(|segments| *segments > 0)
    }

    /// How many partitions a new table has, if it can have several. SQL has no syntax for them yet.
    pub(crate) fn table_partitions(&self) -> u32 {
        self.text("ledgerline.table_partitions").parse().unwrap_or(1)
    }

    pub(crate) fn planner_options(&self) -> planner::Options {
        planner::Options {
            exact_subqueries: false,
            force_motions: self.is_on("ledgerline.force_motions"),
            exaggeration: self.text("ledgerline.exaggeration").parse().expect("it was checked when set"),
            grid_width: self.text("ledgerline.grid_width").parse().ok().filter(|width| *width > 0),
            host_size: self.text("ledgerline.grid_host_size").parse().ok().filter(|size| *size > 0),
            force_probes: self.is_on("ledgerline.force_probes"),
            force_replanning: self.is_on("ledgerline.force_replanning"),
            force_retries: self.is_on("ledgerline.force_retries"),
            checkpointing: Some(planner::Checkpointing {
                round_millis: self.text("ledgerline.round_milliseconds").parse().expect("it was checked when set"),
                is_forced: self.is_on("ledgerline.force_checkpoints"),
                keeps_writes: false,
            }),
        }
    }

    /// Whether a transaction's statements go to the mirrors as they end, so that it can outlast a primary.
    pub(crate) fn mirrors_statements(&self) -> bool {
        self.is_on("ledgerline.mirror_statements")
    }

    /// How much of a client's stream makes a round of a load, for each segment.
    pub(crate) fn load_round_bytes(&self) -> u64 {
        self.text("ledgerline.load_round_bytes").parse().expect("it was checked when set")
    }

    pub(crate) fn forces_mirrors(&self) -> bool {
        self.is_on("ledgerline.force_mirrors")
    }

    pub(crate) fn resumption(&self) -> dispatch::Resumption {
        if !self.is_on("ledgerline.resume_results") {
            dispatch::Resumption::Off
        } else if self.is_on("ledgerline.force_resumption") {
            dispatch::Resumption::Forced
        } else {
            dispatch::Resumption::On
        }
    }

    pub(crate) fn reuse(&self) -> dispatch::Reuse {
        match self.text(REUSE) {
            "off" => dispatch::Reuse::Off,
            "check" => dispatch::Reuse::Check,
            _ => dispatch::Reuse::On,
        }
    }

    pub(crate) fn tuning(&self) -> executor::Tuning {
        let encodings = executor::Encodings {
            bloom_filters: self.is_on("ledgerline.bloom_filters"),
            paged_dictionaries: self.is_on("ledgerline.paged_dictionaries"),
            sized_frames: self.is_on("ledgerline.sized_frames"),
            token_text: self.is_on("ledgerline.token_text"),
            zstd_text: self.is_on("ledgerline.zstd_text"),
            large_blocks: self.is_on("ledgerline.large_blocks"),
            decimal_floats: self.is_on("ledgerline.decimal_floats"),
            cascades: self.is_on("ledgerline.cascades"),
            fingerprints: self.is_on("ledgerline.fingerprints"),
            time_order: self.is_on("ledgerline.time_order"),
            is_forced: self.is_on("ledgerline.force_encodings"),
            whole_footers: false,
        };
        executor::Tuning {
            encodings: Some(encodings).filter(|encodings| *encodings != executor::Encodings::default()),
            file_rows: self.text("ledgerline.file_rows").parse().expect("it was checked when set"),
            force_cold_scans: self.is_on("ledgerline.force_cold_scans"),
            force_spill: self.is_on("ledgerline.force_spill"),
            motion_buffer_bytes: self.text("ledgerline.motion_buffer_bytes").parse().expect("it was checked when set"),
            reencode: self.text("ledgerline.reencode").parse().ok(),
            reports_observations: false,
        }
    }
}

pub(crate) fn is_for_superusers(name: &str) -> bool {
    // It chooses what the names in another role's SECURITY DEFINER function mean.
    name.eq_ignore_ascii_case("plpgsql.variable_conflict")
        || name.eq_ignore_ascii_case("temp_file_limit")
        || definition(name).is_some_and(|definition| {
            definition.name.starts_with("ledgerline.") && ![AS_OF, REUSE].contains(&definition.name)
        })
}

pub(crate) fn check_allowed(name: &str, is_superuser: bool) -> Result<()> {
    match is_for_superusers(name) && !is_superuser {
        true => Err(SqlError::denied(format!("permission denied to set parameter \"{name}\""))),
        false => Ok(()),
    }
}

/// Checks a value, and spells it as SHOW will.
pub(crate) fn canonical(name: &str, value: &str) -> Result<String> {
    let Some(definition) = definition(name) else {
        let is_users_own = is_users_own(name);
        if is_users_own && !name.split('.').all(is_identifier) {
            return Err(SqlError::new(
                SqlState::INVALID_NAME,
                format!("invalid configuration parameter name \"{name}\""),
            ));
        }
        return if is_users_own || is_ignored_hint(name) { Ok(value.to_owned()) } else { Err(unrecognized(name)) };
    };
    let invalid = || {
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid value for parameter \"{name}\": \"{value}\""))
    };
    let unsupported = || SqlError::unsupported(format_args!("setting {} to \"{value}\"", definition.name));
    let letters: String = value.chars().filter(char::is_ascii_alphanumeric).map(|c| c.to_ascii_lowercase()).collect();
    match definition.kind {
        Kind::ReadOnly => {
            Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, format!("parameter \"{name}\" cannot be changed")))
        }
        Kind::Text => Ok(value.to_owned()),
        Kind::Reuse if letters == "check" => Ok(letters),
        Kind::Bool | Kind::Reuse => match letters.as_str() {
            "on" | "true" | "t" | "yes" | "y" | "1" => Ok("on".to_owned()),
            "off" | "false" | "f" | "no" | "n" | "0" => Ok("off".to_owned()),
            _ => Err(invalid()),
        },
        Kind::Integer(least, most) => match value.trim().parse::<i64>().map_err(|_| invalid())? {
            number if (least..=most).contains(&number) => Ok(number.to_string()),
            _ => Err(unsupported().hint(format!("Use a value from {least} to {most}."))),
        },
        Kind::Milliseconds => MILLISECONDS.parse(value).map(|time| MILLISECONDS.spell(time)).ok_or_else(invalid),
        Kind::Kilobytes if value.trim() == "-1" => Ok("-1".to_owned()),
        Kind::Kilobytes => KILOBYTES.parse(value).map(|size| KILOBYTES.spell(size)).ok_or_else(invalid),
        Kind::Rules => Ok(value.parse::<RuleSet>()?.to_string()),
        Kind::DateStyle => match letters.replacen("iso", "", 1).as_str() {
            "" if letters.is_empty() => Err(unsupported()),
            "" => Ok(SAME_ORDER.to_owned()),
            "mdy" | "us" | "noneuro" | "noneuropean" => Ok(definition.default.to_owned()),
            "dmy" | "euro" | "european" => Ok(DAY_FIRST.to_owned()),
            _ => Err(unsupported()),
        },
        Kind::Encoding => Ok(ClientEncoding::named(value).ok_or_else(unsupported)?.name().to_owned()),
        Kind::IntervalStyle => {
            let style = value.to_ascii_lowercase();
            if style == "postgres" || expr::IntervalStyle::named(&style).is_some() { Ok(style) } else { Err(invalid()) }
        }
        Kind::TimeZone => expr::check_time_zone(value),
        Kind::Only(spellings) => {
            spellings.contains(&letters.as_str()).then(|| definition.default.to_owned()).ok_or_else(unsupported)
        }
        Kind::Isolation => match letters.as_str() {
            "readcommitted" | "readuncommitted" => Ok("read committed".to_owned()),
            "repeatableread" => Ok("repeatable read".to_owned()),
            "serializable" => Ok(letters),
            _ => Err(invalid()),
        },
    }
}

fn is_users_own(name: &str) -> bool {
    name.contains('.') && !name.starts_with("ledgerline.")
}

fn is_identifier(word: &str) -> bool {
    let may_start = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    word.starts_with(may_start) && word.chars().all(|c| may_start(c) || c.is_ascii_digit() || c == '$')
}

fn unrecognized(name: &str) -> SqlError {
    if crate::absent_settings::contains(name) {
        return SqlError::unsupported(format!("configuration parameter \"{name}\""));
    }
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_shown_in_its_largest_whole_unit() {
        assert_eq!(canonical("statement_timeout", "900s").unwrap(), "15min");
        assert_eq!(canonical("statement_timeout", "1.5 s").unwrap(), "1500ms");
        assert!(canonical("statement_timeout", "soon").is_err());
    }

    #[test]
    fn a_setting_that_would_change_answers_is_refused_rather_than_ignored() {
        assert_eq!(canonical("datestyle", "German").unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
    }

    #[test]
    fn reset_goes_back_to_the_value_given_at_startup() {
        let role = Role::new(model::RoleId::BOOTSTRAP, "anyone");
        let mut settings =
            Settings::at_startup(&role, &Catalog::default(), &[("statement_timeout".into(), "5s".into())]).unwrap();
        settings.set("statement_timeout", Some("1s"), false).unwrap();
        settings.set("statement_timeout", None, false).unwrap();
        assert_eq!(settings.timeout("statement_timeout"), Some(Duration::from_secs(5)));
    }
}
