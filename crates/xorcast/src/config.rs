//! The one file that describes a whole grid, and the credentials that stand beside it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_model::Digest;
use xorcast_net::{KeyRing, Medium, NetworkConfig};
use xorcast_node::http::{Role, TokenDigest};
use xorcast_node::{LogIdentity, Policy};

use crate::deploy::{Authority, Secret};
use crate::exit::{bad_file, bad_input};
use crate::files::{WholeFile, name_of};

pub const CONFIG_FILE: &str = "grid.toml";
pub const DATA_ROOT: &str = "data";
pub const SPOOL_ROOT: &str = "spool";
const KEYS_FILE: &str = "keys.toml";
const VERSION: u32 = 1;
const MEMORY_MIB_MIN: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    version: u32,
    /// Of an emulated grid's log. Real boxes take theirs from the operator's key, which every box file has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    log_identity: Option<DrawnIdentity>,
    pub policy: Policy,
    pub node: NodeConfig,
    pub api: ApiConfig,
    pub network: NetworkConfig,
    /// The folder of the file, from which relative paths start.
    #[serde(skip)]
    dir: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// A box keeps its data in the folder of its own name under this one.
    pub data_root: PathBuf,
    /// Likewise its spool, in which it ingests each folder that is named after a table.
    pub spool_root: PathBuf,
    pub memory_mib: usize,
    /// For parsing, mapping and reducing. By default one for each core, up to four.
    pub threads: Option<usize>,
    /// The least and the most that each fsync is made to take. Only for an emulated grid.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fsync_ms: Option<(u16, u16)>,
    /// Added to the machine's clock, to play another day. Only for an emulated grid.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_offset_s: Option<i32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    /// With TLS, on a box's own address. A box of an emulated segment has none, and takes a free port on loopback.
    pub port: u16,
    /// Likewise, for the PostgreSQL protocol.
    #[serde(default = "usual_postgres_port")]
    pub postgres_port: u16,
    pub tokens: Vec<TokenDigest>,
}

fn usual_postgres_port() -> u16 {
    5432
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct DrawnIdentity(#[serde(with = "hex")] [u8; 8]);

impl Config {
    /// Writes a new grid's configuration and credentials into `dir`.
    pub fn create(dir: &Path, policy: Policy, node: NodeConfig, network: NetworkConfig, api_port: u16) -> Result<Self> {
        let api = ApiConfig { port: api_port, postgres_port: usual_postgres_port(), tokens: Vec::new() };
        let mut config = Self { version: VERSION, log_identity: None, policy, node, api, network, dir: dir.to_owned() };
        config.validate()?;
        // A real box's writer gets a token for its own table and source.
        for role in
            [Role::Admin, Role::Analyst, Role::Read].into_iter().chain(config.is_emulated().then_some(Role::Write))
        {
            write_token(dir, role.name(), &config.draw_token(TokenDigest::new(role.name(), role, ""))?)?;
        }
        if !config.is_emulated() {
            return Authority::create(config.clone()).map(|()| config);
        }
        config.log_identity = Some(DrawnIdentity(rand::random()));
        let keys = toml::to_string(&KeyRing::generate())?;
        WholeFile::create_secret(&dir.join(KEYS_FILE))?.finish_with(keys.as_bytes())?;
        config.save()?;
        Ok(config)
    }

    /// Gives a fresh token for this holder, which takes the place of any of that name.
    pub fn draw_token(&mut self, holder: TokenDigest) -> Result<String> {
        check_name(&holder.name, "token")?;
        let token = Secret::generate().to_hex();
        self.api.tokens.retain(|known| known.name != holder.name);
        self.api.tokens.push(TokenDigest { sha256: TokenDigest::new("", holder.role, &token).sha256, ..holder });
        Ok(token)
    }

    pub fn in_folder(self, dir: &Path) -> Self {
        Self { dir: dir.to_owned(), ..self }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map_err(bad_file(path))?;
        let mut config: Self = toml::from_str(&text).map_err(bad_file(path))?;
        config.dir = std::path::absolute(path)?.with_file_name("");
        config.validate().map_err(bad_file(path))?;
        Ok(config)
    }

    /// Copies a grid's configuration and credentials, for boxes that keep their data under `to`.
    pub fn copy(from: &Path, to: &Path) -> Result<()> {
        let mut config = Self { dir: to.to_owned(), ..Self::load(&from.join(CONFIG_FILE))? };
        (config.node.data_root, config.node.spool_root) = (DATA_ROOT.into(), SPOOL_ROOT.into());
        for path in [from.join(KEYS_FILE), token_path(from, Role::Admin)] {
            let secret = fs::read(&path).map_err(bad_file(&path))?;
            WholeFile::create_secret(&to.join(name_of(&path)))?.finish_with(&secret)?;
        }
        config.save()
    }

    pub fn save(&self) -> Result<()> {
        self.validate()?;
        WholeFile::create(&self.path())?.finish_with(toml::to_string(self)?.as_bytes())
    }

    pub fn validate(&self) -> Result<()> {
        if self.version != VERSION {
            return Err(bad_input(format!("version {} is unknown: this program reads {VERSION}", self.version)));
        }
        if self.node.memory_mib < MEMORY_MIB_MIN || self.node.threads == Some(0) {
            return Err(bad_input(format!("a box needs at least {MEMORY_MIB_MIN} MiB and one thread")));
        }
        if self.node.memory_mib > usize::MAX >> 20 {
            return Err(bad_input(format!("this processor can address {} MiB at most", usize::MAX >> 20)));
        }
        if self.node.clock_offset_s.is_some() && !self.is_emulated() {
            return Err(bad_input("a clock's offset is for emulated grids"));
        }
        if self.node.fsync_ms.is_some_and(|(least, most)| least > most || !self.is_emulated()) {
            return Err(bad_input("slow fsyncs are for emulated grids, and need the shorter time first"));
        }
        self.network.boxes.iter().try_for_each(|config| check_name(&config.name, "box"))?;
        self.network.validate().map_err(bad_input)?;
        Ok(self.policy.validate(&self.network.grid())?)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn path(&self) -> PathBuf {
        self.dir.join(CONFIG_FILE)
    }

    pub fn keys(&self) -> Result<KeyRing> {
        let path = self.dir.join(KEYS_FILE);
        let text = fs::read_to_string(&path).map_err(bad_file(&path))?;
        // The parser's own message would quote the keys.
        toml::from_str(&text).map_err(|_| bad_file(&path)("not a key file"))
    }

    /// Of an emulated grid. A folder from before identities has one by its keys, so that all its copies agree.
    pub fn log_identity(&self) -> Result<LogIdentity> {
        match self.log_identity {
            Some(DrawnIdentity(identity)) => Ok(LogIdentity(identity)),
            None => Ok(identity_of(toml::to_string(&self.keys()?)?.as_bytes())),
        }
    }

    pub fn predates_founding(&self) -> bool {
        self.is_emulated() && self.log_identity.is_none()
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.dir.join(&self.node.data_root).join(name)
    }

    pub fn spool_dir(&self, name: &str) -> PathBuf {
        self.dir.join(&self.node.spool_root).join(name)
    }

    pub fn api_address(&self, name: &str) -> SocketAddr {
        self.address(name, self.api.port)
    }

    pub fn postgres_address(&self, name: &str) -> SocketAddr {
        self.address(name, self.api.postgres_port)
    }

    fn address(&self, name: &str, port: u16) -> SocketAddr {
        match self.network.boxes.iter().find(|config| config.name == name).and_then(|config| config.address) {
            Some(address) => (*address.ip(), port).into(),
            None => (Ipv4Addr::LOCALHOST, 0).into(),
        }
    }

    pub fn is_emulated(&self) -> bool {
        self.network.segments.iter().all(|segment| matches!(segment.medium, Medium::Emulated { .. }))
    }
}

/// From something that was drawn when the cluster's folder was made. It does not give that away.
pub fn identity_of(drawn: &[u8]) -> LogIdentity {
    LogIdentity(*Digest::of(drawn).0.first_chunk().expect("a digest has 16 bytes"))
}

pub fn token_path(dir: &Path, role: Role) -> PathBuf {
    named_token_path(dir, role.name())
}

pub fn named_token_path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.token"))
}

pub fn write_token(dir: &Path, name: &str, token: &str) -> Result<()> {
    WholeFile::create_secret(&named_token_path(dir, name))?.finish_with(format!("{token}\n").as_bytes())
}

/// Such a name becomes a file's.
fn check_name(name: &str, of: &str) -> Result<()> {
    const NAME_BYTES_MAX: usize = 200;
    let is_plain = name.len() <= NAME_BYTES_MAX
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    if is_plain {
        Ok(())
    } else {
        Err(bad_input(format!(
            "{name:?} cannot name a {of}: use up to {NAME_BYTES_MAX} letters, digits, '-', '_' and '.'"
        )))
    }
}
