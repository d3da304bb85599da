//! Warnings, and where they are sent.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Makes a schedule an alert. One that is set again keeps what is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AlertOptions {
    /// The output column of which each value has a warning of its own. Empty text ends the alert.
    pub key_column: Option<String>,
    /// The BOOLEAN column that says whether a row fires. An alert needs one.
    pub when_column: Option<String>,
    /// The share of its readings that a key may lack, and still be cleared. By default 0.
    pub max_missing: Option<f64>,
    /// How long after its window's close a result is stale. By default, or with 0, one window and twice the deadline.
    pub stale_after_s: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Warnings {
    pub firing: Vec<Warning>,
    pub alerts: Vec<Alert>,
    pub receivers: Vec<Receiver>,
    /// The box that judges and sends them.
    pub node: String,
    /// It does so without the log, by live results.
    pub island: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Warning {
    pub schedule: String,
    /// Null in the warning that the alert is stale.
    pub key: Option<String>,
    /// The window whose result raised it.
    pub since: String,
    /// That of the last result which had it.
    pub window: String,
    /// The other cells of its row there.
    pub figures: BTreeMap<String, String>,
    /// Why newer results neither confirm nor clear it.
    pub unknown: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Alert {
    pub schedule: String,
    pub key_column: String,
    /// That of the newest result that has been judged.
    pub window: Option<String>,
    pub stale: bool,
    /// Why it cannot judge its newest window.
    pub trouble: Option<String>,
    /// How many keys neither fire by that result nor are known to be clear.
    pub unknown_count: u64,
    /// The first 1,000 of them, each with the reason.
    pub unknown_keys: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Receiver {
    pub name: String,
    /// Without its user and password.
    pub url: String,
    /// When it was last found to have all that this box knows.
    pub reached_unix_ms: Option<i64>,
    /// Why the last try failed.
    pub error: Option<String>,
}

/// Replaces one of the same name.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetReceiver {
    pub name: String,
    /// Alertmanager's, as `http://HOST:9093`, or a broker's, as `mqtt://USER:PASSWORD@HOST/TOPIC`.
    pub url: String,
    /// Its certificate authority, as PEM.
    pub ca: Option<String>,
    /// Further ones for Alertmanager.
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveReceiver {
    pub name: String,
}

/// Clears a warning by hand. A later window that has the key raises it again.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DismissWarning {
    pub schedule: String,
    /// Without one, it clears the warnings that the alert is stale.
    pub key: Option<String>,
}
