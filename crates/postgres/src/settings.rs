//! A session's settings. One that would change an answer is either obeyed or refused.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use pgwire::error::PgWireResult;
use xorcast_model::Window;

use crate::catalog::{DEFAULT_SCHEMA, result_schemas};
use crate::parameters::quoted;
use crate::{code, error};

/// Clients choose what to send by this number.
pub const SERVER_VERSION: &str = concat!("16.0 (xorcast ", env!("CARGO_PKG_VERSION"), ")");
/// Some tools can name a database, and set nothing.
const PROVISIONAL_DATABASE: &str = "provisional";
/// Any other name will do for the first.
pub const DATABASES: [&str; 2] = ["xorcast", PROVISIONAL_DATABASE];
/// Each has its value, and then the other spellings of that.
const FIXED: [(&str, &[&str]); 11] = [
    ("client_encoding", &["UTF8", "utf-8", "unicode"]),
    ("datestyle", &["ISO, MDY", "iso"]),
    ("default_table_access_method", &["heap"]),
    ("integer_datetimes", &["on"]),
    ("intervalstyle", &["postgres"]),
    ("max_identifier_length", &["63"]),
    ("server_encoding", &["UTF8"]),
    ("server_version", &[SERVER_VERSION]),
    ("server_version_num", &["160000"]),
    ("standard_conforming_strings", &["on"]),
    ("timezone", &["UTC", "etc/utc", "gmt"]),
];
const REQUEST_ID_BYTES_MAX: usize = 255;
/// These are only remembered.
const IDLE: [&str; 2] = ["application_name", "extra_float_digits"];

const SEARCH_PATH_BYTES_MAX: usize = 255;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
}

impl Isolation {
    /// The level that these words name, if any. Queries that see one state of the log are serializable too.
    pub fn among(words: &[&str]) -> Option<Self> {
        words.iter().find_map(|&word| match word {
            "committed" | "uncommitted" => Some(Self::ReadCommitted),
            "repeatable" | "serializable" => Some(Self::RepeatableRead),
            _ => None,
        })
    }

    pub fn name(self) -> &'static str {
        if self == Self::ReadCommitted { "read committed" } else { "repeatable read" }
    }
}

/// What the values mean that a session writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Values {
    AsInQueries,
    AsInFiles,
}

impl Values {
    fn name(self) -> &'static str {
        if self == Self::AsInQueries { "as_in_queries" } else { "as_in_files" }
    }
}

#[derive(Clone, Default)]
pub struct Settings {
    pub provisional: bool,
    pub from: Option<String>,
    pub to: Option<String>,
    /// Transactions with the same one and the same rows count once.
    pub request_id: Option<String>,
    pub values: Option<Values>,
    /// Zero means none.
    pub statement_timeout: Duration,
    pub transaction: Modes,
    pub defaults: Modes,
    search_path: Option<String>,
    database: String,
    pub pid: i32,
    /// Under cluster version 1, a job may run on boxes that know only DuckDB's types.
    pub may_meet_old_boxes: bool,
    /// By its token.
    pub may_write: bool,
    idle: BTreeMap<String, String>,
}

/// Of a transaction, as far as they have been named.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Modes {
    isolation: Option<Isolation>,
    is_read_only: Option<bool>,
}

impl Modes {
    pub const USUAL: Self = Self { isolation: Some(Isolation::ReadCommitted), is_read_only: Some(false) };

    pub fn among(words: &[&str]) -> Self {
        let is_read_only = words.iter().rfind(|it| ["only", "write"].contains(it)).map(|&it| it == "only");
        Self { isolation: Isolation::among(words), is_read_only }
    }

    pub fn or(self, other: Self) -> Self {
        Self { isolation: self.isolation.or(other.isolation), is_read_only: self.is_read_only.or(other.is_read_only) }
    }
}

impl Settings {
    /// Takes `-c name=value` from the parameter `options`. The server's answer tells the client of the fixed settings.
    pub fn at_login(parameters: &HashMap<String, String>) -> PgWireResult<Self> {
        let database = shortened(parameters.get("database").map_or(DATABASES[0], String::as_str));
        let mut settings = Self { provisional: database == PROVISIONAL_DATABASE, database, ..Self::default() };
        for (name, value) in parameters {
            let name = name.to_lowercase();
            let is_ours = ["xorcast.", "transaction_", "default_transaction_"].iter().any(|it| name.starts_with(it));
            if is_ours || ["search_path", "statement_timeout"].contains(&&*name) || IDLE.contains(&&*name) {
                settings.set(&name, value)?;
            }
        }
        // A backslash keeps a space in its value. No parameter has a NUL.
        let options = parameters.get("options").map(|it| it.replace("\\ ", "\0")).unwrap_or_default();
        for option in options.split_whitespace().filter(|&it| it != "-c").map(|it| it.replace('\0', " ")) {
            let pair = option.trim_start_matches("--").trim_start_matches("-c").split_once('=');
            let (name, value) = pair.ok_or_else(|| error(code::INVALID_VALUE, "options are written -c name=value"))?;
            settings.set(&name.to_lowercase(), value)?;
        }
        Ok(settings)
    }

    pub fn isolation(&self) -> Isolation {
        self.transaction.or(self.defaults).isolation.unwrap_or_default()
    }

    pub fn is_read_only(&self) -> bool {
        self.transaction.or(self.defaults).is_read_only == Some(true)
    }

    pub fn only_reads_by_default(&self) -> bool {
        self.defaults.is_read_only == Some(true) || !self.may_write
    }

    /// Those of the search path that have tables.
    pub fn schemas(&self) -> Vec<String> {
        let named = self.search_path.as_deref().unwrap_or(DEFAULT_SCHEMA).split(',');
        let named = named.map(|it| it.trim().trim_matches('"').to_lowercase());
        named.filter(|name| name == DEFAULT_SCHEMA || result_schemas().any(|it| it == name)).collect()
    }

    /// `postgres_fdw` sets this first, whatever it calls itself.
    pub fn is_of_foreign_server(&self) -> bool {
        self.search_path.as_deref() == Some("pg_catalog")
    }

    /// The value of a function that tells of the session.
    pub fn call(&self, function: &str) -> String {
        match function {
            "current_database" => quoted(&self.database),
            "current_schema" => self.schemas().first().map_or("NULL::VARCHAR".into(), |it| quoted(it)),
            _ => format!("({})", self.pid),
        }
    }

    pub fn get(&self, name: &str) -> PgWireResult<String> {
        let flag = |is_on| if is_on { "on" } else { "off" }.to_owned();
        Ok(match name {
            "xorcast.provisional" => flag(self.provisional),
            "xorcast.from" => self.from.clone().unwrap_or_default(),
            "xorcast.to" => self.to.clone().unwrap_or_default(),
            "xorcast.request_id" => self.request_id.clone().unwrap_or_default(),
            "xorcast.values" => self.values.map_or("", Values::name).into(),
            "statement_timeout" => format!("{}ms", self.statement_timeout.as_millis()),
            "search_path" => self.search_path.as_deref().unwrap_or(DEFAULT_SCHEMA).into(),
            "transaction_isolation" => self.isolation().name().into(),
            "default_transaction_isolation" => self.defaults.isolation.unwrap_or_default().name().into(),
            "transaction_read_only" => flag(self.is_read_only() || !self.may_write),
            "default_transaction_read_only" => flag(self.only_reads_by_default()),
            _ if IDLE.contains(&name) => self.idle.get(name).cloned().unwrap_or_default(),
            _ => fixed(name)?[0].into(),
        })
    }

    pub fn reset(&mut self, name: &str, at_login: &Self) -> PgWireResult<()> {
        if name.starts_with("transaction_") {
            return Err(error(code::NOT_SUPPORTED, format!("{name} cannot be reset")));
        }
        self.set(name, &at_login.get(name)?)
    }

    pub fn set(&mut self, name: &str, value: &str) -> PgWireResult<()> {
        let invalid = |problem: String| error(code::INVALID_VALUE, problem);
        let window =
            || (!value.is_empty()).then(|| value.parse().map(|it: Window| it.to_string()).map_err(invalid)).transpose();
        let is_on = || match value.to_lowercase().as_str() {
            "on" | "true" | "yes" | "1" => Ok(true),
            "off" | "false" | "no" | "0" => Ok(false),
            _ => Err(invalid(format!("{name} is on or off"))),
        };
        match name {
            "xorcast.provisional" => self.provisional = is_on()?,
            "transaction_read_only" => self.transaction.is_read_only = Some(is_on()?),
            "default_transaction_read_only" => self.defaults.is_read_only = Some(is_on()?),
            "xorcast.from" => self.from = window()?,
            "xorcast.to" => self.to = window()?,
            "xorcast.request_id" if value.len() > REQUEST_ID_BYTES_MAX => {
                return Err(invalid(format!("{name} may have {REQUEST_ID_BYTES_MAX} bytes")));
            }
            "xorcast.request_id" => self.request_id = Some(value.to_owned()).filter(|it| !it.is_empty()),
            "xorcast.values" if value.is_empty() => self.values = None,
            "xorcast.values" => {
                let named = [Values::AsInQueries, Values::AsInFiles]
                    .into_iter()
                    .find(|it| it.name().eq_ignore_ascii_case(value));
                self.values = Some(named.ok_or_else(|| invalid(format!("{name} is as_in_queries or as_in_files")))?);
            }
            "statement_timeout" => {
                let problem = || invalid(format!("{name} is a whole number of ms, s, min or h"));
                self.statement_timeout = duration(value).ok_or_else(problem)?;
            }
            "search_path" if value.len() > SEARCH_PATH_BYTES_MAX => {
                return Err(invalid(format!("{name} may have {SEARCH_PATH_BYTES_MAX} bytes")));
            }
            "search_path" => self.search_path = Some(value.to_owned()),
            "transaction_isolation" | "default_transaction_isolation" => {
                let level = Isolation::among(&Vec::from_iter(value.to_lowercase().split_whitespace()));
                let level = level.ok_or_else(|| invalid(format!("{name} is read committed or repeatable read")))?;
                match name {
                    "transaction_isolation" => self.transaction.isolation = Some(level),
                    _ => self.defaults.isolation = Some(level),
                }
            }
            _ if IDLE.contains(&name) => _ = self.idle.insert(name.into(), shortened(value)),
            _ if fixed(name)?.iter().any(|spelling| spelling.eq_ignore_ascii_case(value)) => {}
            _ => return Err(error(code::NOT_SUPPORTED, format!("{name} is always {}", self.get(name)?))),
        }
        Ok(())
    }
}

/// As PostgreSQL cuts a name.
pub fn shortened(name: &str) -> String {
    name.chars().take(63).collect()
}

fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len()));
    let unit_ms = match unit.trim() {
        "" | "ms" => 1,
        "s" => 1_000,
        "min" => 60_000,
        "h" => 3_600_000,
        _ => return None,
    };
    Some(Duration::from_millis(u64::from(number.parse::<u32>().ok()?) * unit_ms))
}

fn fixed(name: &str) -> PgWireResult<&'static [&'static str]> {
    let unknown = || {
        let ours = "xorcast.provisional, xorcast.from, xorcast.to, xorcast.request_id, xorcast.values, \
                    search_path and statement_timeout";
        error(code::UNDEFINED_OBJECT, format!("there is no setting {name:?}; those that can be set are {ours}"))
    };
    FIXED.iter().find(|(known, _)| *known == name).map(|(_, spellings)| *spellings).ok_or_else(unknown)
}
