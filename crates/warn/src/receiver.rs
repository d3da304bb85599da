//! Where warnings go. A stored format.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use percent_encoding::percent_decode_str;
use url::Url;

const URL_BYTES_MAX: usize = 1 << 10;
const AUTHORITY_BYTES_MAX: usize = 16 << 10;
const LABELS_BYTES_MAX: usize = 1 << 10;
const DEFAULT_PREFIX: &str = "xorcast";
/// Those that every alert has.
const OWN_LABELS: [&str; 6] = ["alertname", "source", "schedule", "key", "island", "since"];

/// By name.
pub type Receivers = BTreeMap<String, Receiver>;

#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct Receiver {
    /// Alertmanager's, or a broker's with the start of the topics as its path. It may hold a password.
    #[n(0)]
    pub url: String,
    /// As PEM.
    #[n(1)]
    pub authority: Option<String>,
    /// Further ones for Alertmanager.
    #[n(2)]
    pub labels: BTreeMap<String, String>,
    /// When it was set, unless 0.8.0 did that.
    #[n(3)]
    pub set_unix_ms: Option<i64>,
}

/// One that was changed or removed, and has yet to be told so.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct Former {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub receiver: Receiver,
    #[n(2)]
    pub since_unix_ms: i64,
}

impl Receiver {
    pub fn check(&self) -> Result<(), String> {
        let url = self.parsed()?;
        let is_mqtt = url.scheme().starts_with("mqtt");
        let is_name = |it: &str| label_name(it) == it && !it.starts_with("__") && !OWN_LABELS.contains(&it);
        let has_certificate = |pem: &String| {
            let certificates = reqwest::Certificate::from_pem_bundle(pem.as_bytes());
            pem.len() <= AUTHORITY_BYTES_MAX && certificates.is_ok_and(|it| !it.is_empty())
        };
        Err(if !["http", "https", "mqtt", "mqtts"].contains(&url.scheme()) || !url.has_host() {
            "a receiver is Alertmanager, as http://HOST:9093 or https://, or a broker, as mqtt://HOST/TOPIC or mqtts://"
                .into()
        } else if self.url.len() > URL_BYTES_MAX || url.query().is_some() || url.fragment().is_some() {
            format!("a receiver's address has no ? or #, and {URL_BYTES_MAX} bytes at most")
        } else if is_mqtt && (prefix(&url).contains(['+', '#', '\0']) || prefix(&url).starts_with('$')) {
            format!("{:?} is no topic to publish to", prefix(&url))
        } else if !is_mqtt && url.path().contains("/api/v") {
            "give Alertmanager's address without /api/v2/alerts".into()
        } else if url.scheme() == "mqtts" && self.authority.is_none() {
            "an mqtts:// address needs --ca, the broker's certificate authority".into()
        } else if self.authority.is_some() && !url.scheme().ends_with('s') {
            "--ca is for an https:// or mqtts:// address".into()
        } else if !self.authority.iter().all(has_certificate) {
            format!("--ca takes certificates as PEM, of {AUTHORITY_BYTES_MAX} bytes at most")
        } else if is_mqtt && !self.labels.is_empty() {
            "labels are for Alertmanager: give a broker another topic instead".into()
        } else if let Some((name, _)) = self.labels.iter().find(|(name, value)| !is_name(name) || value.is_empty()) {
            format!("label {name:?} needs a value, and a name of letters, digits and _ that is none of {OWN_LABELS:?}")
        } else if self.labels.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > LABELS_BYTES_MAX {
            format!("a receiver's labels may have {LABELS_BYTES_MAX} bytes")
        } else {
            return Ok(());
        })
    }

    /// Whether both have the same warnings, in the same place.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.address() == other.address() && self.labels == other.labels
    }

    /// Whether both are Alertmanagers with the same labels. They may then be one, under two addresses.
    pub fn is_routed_as(&self, other: &Self) -> bool {
        self.labels == other.labels && [self, other].iter().all(|it| it.address().starts_with("http"))
    }

    /// What it was told under another says nothing of what it holds now: it may have been closed out since, or by another grid.
    pub fn identity(&self) -> String {
        format!("{} {:?} {:?}", self.address(), self.labels, self.set_unix_ms)
    }

    /// Without the user and the password.
    pub fn address(&self) -> String {
        let Ok(mut url) = self.parsed() else { return String::new() };
        _ = (url.set_username(""), url.set_password(None));
        url.into()
    }

    pub(crate) fn parsed(&self) -> Result<Url, String> {
        Url::parse(&self.url).map_err(|error| format!("the receiver's address cannot be read: {error}"))
    }
}

pub(crate) fn decoded(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

/// How a broker's topics begin.
pub(crate) fn prefix(url: &Url) -> String {
    Some(decoded(url.path().trim_matches('/'))).filter(|it| !it.is_empty()).unwrap_or(DEFAULT_PREFIX.into())
}

/// The nearest that Alertmanager takes for a label or an annotation.
pub(crate) fn label_name(column: &str) -> String {
    let name = column.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
    if name.starts_with(|it: char| !it.is_ascii_digit()) { name } else { format!("_{name}") }
}
