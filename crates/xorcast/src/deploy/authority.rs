//! The operator's side: one file that holds the right to sign, and the last roster that was signed.
//!
//! A change is saved there before any box sees it. The folder's other files are written from it.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use xorcast_net::{BoxConfig, ClusterKey, KeyRing};

use super::member::{BOX_FILE_VERSION, BoxFile};
use super::peers::Peers;
use super::roster::{Contents, OPERATOR, Roster, Secret};
use crate::cluster::{NodeState, State};
use crate::config::Config;
use crate::exit::{bad_file, bad_input, print};
use crate::files::{WholeFile, list};
use crate::tls::Issuer;

const AUTHORITY_FILE: &str = "authority.toml";
const VERSION: u32 = 1;
pub(super) const BOXES_AT_ONCE_MAX: usize = 32;
pub(super) const NAMED_MAX: usize = 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    version: u32,
    secret: Secret,
    #[serde(with = "hex")]
    roster: Vec<u8>,
    issuer: Issuer,
}

pub struct Authority {
    dir: PathBuf,
    secret: Secret,
    pub(super) issuer: Issuer,
    pub(super) roster: Roster,
    /// Those of `roster`, with any change that has not been signed yet.
    pub(super) contents: Contents,
    pub(super) peers: Peers,
}

impl Authority {
    /// Writes a new grid's credentials beside its configuration.
    pub fn create(config: Config) -> Result<()> {
        let (dir, secret, issuer) = (config.dir().to_owned(), Secret::generate(), Issuer::generate()?);
        let contents = Contents {
            identity: issuer.issue(&config)?,
            next_id: config.network.boxes.iter().map(|it| it.id.0 + 1).max().unwrap_or(0),
            config,
            keys: KeyRing::generate(),
            changed_by: operator_name(),
            change: "created the grid".into(),
        };
        let (roster, peers) = (Roster::sign(1, &contents, &secret)?, Peers::new(secret.public_key())?);
        let authority = Self { dir, secret, issuer, roster, contents, peers };
        authority.save()?;
        authority.write_box_files()
    }

    pub(super) fn exists(dir: &Path) -> bool {
        dir.join(AUTHORITY_FILE).exists()
    }

    pub(super) fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(AUTHORITY_FILE);
        if !path.exists() {
            return Err(bad_file(&path)("missing: this needs the folder that `cluster init --inventory` made"));
        }
        // The parser's own message would quote the secrets.
        let saved = toml::from_str(&fs::read_to_string(&path).map_err(bad_file(&path))?).ok();
        let saved = saved.filter(|saved: &Saved| saved.version == VERSION);
        let Saved { secret, roster, issuer, .. } =
            saved.ok_or_else(|| bad_file(&path)("damaged, or of a newer version"))?;
        let roster = Roster::verify(roster.into(), &secret.public_key()).map_err(bad_file(&path))?;
        let (contents, peers) = (open(&roster, &secret, dir)?, Peers::new(secret.public_key())?);
        Ok(Self { dir: dir.to_owned(), secret, issuer, roster, contents, peers })
    }

    /// Takes up a newer roster that the boxes have, and says whether there was one. A folder that came from an old
    /// backup would otherwise let a revoked box in again.
    pub(super) async fn catch_up(&mut self) -> Result<bool> {
        let config = &self.contents.config;
        let fetch = |it: &BoxConfig| self.peers.fetch(config.api_address(&it.name), self.roster.serial());
        let answers: Vec<_> =
            stream::iter(&config.network.boxes).map(fetch).buffer_unordered(BOXES_AT_ONCE_MAX).collect().await;
        let (answered, all) = (answers.iter().flatten().count(), answers.len());
        ensure!(
            2 * answered > all,
            "only {answered} of {all} boxes answer, so nothing was changed: try `xorcast doctor`"
        );
        let Some(newest) = answers.into_iter().flatten().flatten().max_by_key(Roster::serial) else { return Ok(false) };
        (self.contents, self.roster) = (open(&newest, &self.secret, &self.dir)?, newest);
        Ok(true)
    }

    pub(super) async fn check_is_current(&mut self) -> Result<()> {
        if self.catch_up().await? {
            return Err(bad_input(
                "this folder is older than the grid: use a newer copy, or run `cluster rotate` with it",
            ));
        }
        Ok(())
    }

    /// Boxes accept it with the next roster.
    pub(super) fn add_link_key(&mut self) {
        self.contents.keys.keys.push(ClusterKey::generate(format!("key-{}", self.roster.serial() + 1)));
    }

    /// Brings `contents` to the boxes. If there is a new link key, two more rosters follow: one has them send with it,
    /// and one withdraws the others. So boxes that are one step apart still hear each other.
    pub(super) async fn publish(&mut self, change: String) -> Result<()> {
        self.contents.config.validate()?;
        self.contents.identity = self.issuer.issue(&self.contents.config)?;
        self.contents.changed_by = operator_name();
        self.contents.change = format!("{change} (roster {})", self.roster.serial() + 1);
        let outcome = self.take_steps().await;
        self.write_box_files()?;
        let missed = outcome?;
        let all = self.contents.config.network.boxes.len();
        print(format_args!("{} of {all} boxes have roster {}.", all - missed.len(), self.roster.serial()))?;
        if !missed.is_empty() {
            print("The others will fetch it from any box, once they can:")?;
        }
        missed.iter().take(NAMED_MAX).try_for_each(|line| print(format_args!("  {line}")))
    }

    /// Returns the boxes that missed the last step, and why.
    async fn take_steps(&mut self) -> Result<Vec<String>> {
        loop {
            self.roster = Roster::sign(self.roster.serial() + 1, &self.contents, &self.secret)?;
            self.save()?;
            let boxes = &self.contents.config.network.boxes;
            let pushes = stream::iter(boxes).map(|it| self.push(it)).buffered(BOXES_AT_ONCE_MAX);
            let missed: Vec<_> = pushes.filter_map(async |outcome| outcome.err()).collect().await;
            let (count, all) = (missed.len(), boxes.len());
            if 2 * count >= all {
                bail!("{count} of {all} boxes did not take the change ({}). Finish it with `cluster apply`", missed[0]);
            }
            let KeyRing { send_with, keys } = &mut self.contents.keys;
            match keys.last() {
                Some(newest) if newest.name != *send_with => *send_with = newest.name.clone(),
                _ if keys.len() > 1 => keys.retain(|key| key.name == *send_with),
                _ => return Ok(missed),
            }
        }
    }

    async fn push(&self, to: &BoxConfig) -> Result<(), String> {
        match self.peers.push(self.contents.config.api_address(&to.name), &self.roster).await {
            Ok(receipt) if receipt == self.secret.of_box(to.id).receipt(&self.roster) => Ok(()),
            Ok(_) => Err(format!("{}: another box answers at its address, or it has another roster", to.name)),
            Err(error) => Err(format!("{}: {}", to.name, error.root_cause())),
        }
    }

    fn save(&self) -> Result<()> {
        let (secret, issuer, config) = (self.secret.clone(), self.issuer.clone(), &self.contents.config);
        let saved = Saved { version: VERSION, secret, roster: self.roster.bytes().to_vec(), issuer };
        WholeFile::create_secret(&self.dir.join(AUTHORITY_FILE))?.finish_with(toml::to_string(&saved)?.as_bytes())?;
        let nodes = config.network.boxes.iter().map(|it| {
            let api = format!("https://{}", config.api_address(&it.name));
            NodeState::new(it.name.clone(), it.segment, api, config)
        });
        State::new(nodes.collect()).save(&self.dir)?;
        self.issuer.write_certificate(&self.dir)?;
        config.save()
    }

    fn write_box_files(&self) -> Result<()> {
        let folder = BoxFile::path(&self.dir, "any").with_file_name("");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).map_err(bad_file(&folder))?;
        let mut stale = list(&folder)?;
        for BoxConfig { id, name, .. } in self.contents.config.network.boxes.iter().cloned() {
            let (path, secret) = (BoxFile::path(&self.dir, &name), self.secret.of_box(id));
            let (operator, roster) = (self.secret.public_key(), self.roster.bytes().to_vec());
            let file = BoxFile { version: BOX_FILE_VERSION, name, id, secret, operator, roster };
            WholeFile::create_secret(&path)?.finish_with(toml::to_string(&file)?.as_bytes())?;
            stale.retain(|other| *other != path);
        }
        stale.retain(|path| path.extension().is_some_and(|it| it == "toml"));
        stale.iter().try_for_each(|path| fs::remove_file(path).map_err(bad_file(path)))
    }
}

fn open(roster: &Roster, secret: &Secret, dir: &Path) -> Result<Contents> {
    let contents = roster.open(OPERATOR, &secret.of_box(OPERATOR))?.expect("every roster is for the operator too");
    Ok(Contents { config: contents.config.in_folder(dir), ..contents })
}

fn operator_name() -> String {
    std::env::var("SUDO_USER").or_else(|_| std::env::var("USER")).unwrap_or_else(|_| "operator".into())
}
