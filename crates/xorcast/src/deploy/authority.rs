//! The operator's side: one file that holds the right to sign, and the last roster that was signed.
//!
//! A change is saved there before any box sees it, and before the folder's other files are written. So the next command
//! can finish one that was cut short at any point.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use xorcast_net::{BoxConfig, ClusterKey, KeyRing};
use xorcast_node::Change;
use xorcast_node::http::TokenDigest;

use super::member::{BOX_FILE_VERSION, BoxFile};
use super::peers::Peers;
use super::roster::{Contents, OPERATOR, Roster, Secret};
use crate::cluster::{NodeState, State};
use crate::config::{Config, named_token_path, write_token};
use crate::exit::{bad_file, bad_input, print};
use crate::files::{WholeFile, list, sha256_of};
use crate::tls::Issuer;

const AUTHORITY_FILE: &str = "authority.toml";
/// Version 1 has no `unwritten` or `unseen`, and its rosters name no departed boxes. Version 2 has no `named`, and its
/// issuer no `drained`.
const VERSION: u32 = 3;
const EDITED_CONFIG_FILE: &str = "grid.edited.toml";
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
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unseen: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    named: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unwritten: Option<Unwritten>,
}

/// What the folder's other files need besides the roster. It is saved only until they have been written.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Unwritten {
    /// Of the `grid.toml` that is to be replaced. Any other has been edited since.
    config_sha256: Option<String>,
    withdrawn_tokens: Vec<String>,
    tokens: BTreeMap<String, String>,
}

/// Where the folder was, against the boxes.
pub(super) enum Standing {
    Behind,
    Level,
    /// Some box lacks its last change.
    Ahead,
}

pub struct Authority {
    dir: PathBuf,
    secret: Secret,
    pub(super) issuer: Issuer,
    pub(super) roster: Roster,
    /// Those of `roster`, with any change that has not been signed yet.
    pub(super) contents: Contents,
    pub(super) peers: Peers,
    /// Boxes that were added and have answered no command since. They may well be running.
    pub(super) unseen: BTreeSet<String>,
    /// The boxes that an unfinished change adds or revokes. Those that are unseen do not count against a majority, or a wrong
    /// address could not be taken back.
    pub(super) named: BTreeSet<String>,
    unwritten: Option<Unwritten>,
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
            departed: BTreeMap::new(),
            change: Change { who: operator_name(), what: "created the grid".into() },
            earlier_changes: Vec::new(),
        };
        let (roster, peers) = (Roster::sign(1, &contents, &secret)?, Peers::new(secret.public_key())?);
        let mut authority = Self {
            dir,
            secret,
            issuer,
            roster,
            contents,
            peers,
            unseen: BTreeSet::new(),
            named: BTreeSet::new(),
            unwritten: None,
        };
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
        let saved = saved.filter(|saved: &Saved| (1..=VERSION).contains(&saved.version));
        let Saved { secret, roster, issuer, unseen, named, unwritten, .. } =
            saved.ok_or_else(|| bad_file(&path)("damaged, or of a newer version"))?;
        let roster = Roster::verify(roster.into(), &secret.public_key()).map_err(bad_file(&path))?;
        let (contents, peers) = (open(&roster, &secret, dir)?, Peers::new(secret.public_key())?);
        Ok(Self { dir: dir.to_owned(), secret, issuer, roster, contents, peers, unseen, named, unwritten })
    }

    /// Writes the files that a command which was cut short did not get to. If `grid.toml` has been edited since, that
    /// is moved aside, and this says so.
    pub(super) fn finish_folder(&mut self) -> Result<Option<String>> {
        let Some(Unwritten { config_sha256, .. }) = &self.unwritten else { return Ok(None) };
        let (path, aside) = (self.contents.config.path(), self.dir.join(EDITED_CONFIG_FILE));
        let is_edited = sha256_of(&path).is_ok_and(|now| Some(now) != *config_sha256)
            && fs::read_to_string(&path).ok() != Some(toml::to_string(&self.contents.config)?);
        if is_edited {
            fs::rename(&path, &aside).map_err(bad_file(&aside))?;
        }
        self.write_folder()?;
        Ok(is_edited.then(|| {
            format!("grid.toml lacked a change that was cut short, and is new. Your edits are in {}", aside.display())
        }))
    }

    /// Takes up a roster that the boxes have from another copy of the folder, or from its future. A folder that came from
    /// an old backup would otherwise let a revoked box in again.
    pub(super) async fn catch_up(&mut self) -> Result<Standing> {
        let config = &self.contents.config;
        let fetch = |it: &BoxConfig| self.peers.fetch(config.api_address(&it.name), self.roster.serial() - 1);
        let answers: Vec<_> =
            stream::iter(&config.network.boxes).map(fetch).buffered(BOXES_AT_ONCE_MAX).collect().await;
        let (answered, all) = self.count_heard(&answers);
        ensure!(
            2 * answered > all,
            "only {answered} of {all} boxes answer, so nothing was changed: try `xorcast doctor`"
        );
        let is_unfinished = answers.iter().flatten().any(Option::is_none)
            || self.contents.keys.keys.len() > 1
            || !self.named.is_empty();
        let others = answers.into_iter().flatten().flatten().filter(|it| it.bytes() != self.roster.bytes());
        let Some(newest) = others.max_by_key(Roster::serial) else {
            return Ok(if is_unfinished { Standing::Ahead } else { Standing::Level });
        };
        (self.contents, self.roster) = (open(&newest, &self.secret, &self.dir)?, newest);
        Ok(Standing::Behind)
    }

    /// Takes one answer for each box. Gives how many have answered, and of how many that count.
    fn count_heard<T, E>(&mut self, answers: &[Result<T, E>]) -> (usize, usize) {
        let boxes = self.contents.config.network.boxes.iter().zip(answers);
        let silent = BTreeSet::from_iter(boxes.filter(|(_, answer)| answer.is_err()).map(|(it, _)| &it.name));
        self.unseen.retain(|name| silent.contains(name));
        (answers.len() - silent.len(), answers.len() - self.unseen.intersection(&self.named).count())
    }

    /// Also finishes the last change, so that the next one is judged by a grid that has it.
    pub(super) async fn check_is_current(&mut self) -> Result<()> {
        match self.catch_up().await? {
            Standing::Behind => {
                Err(bad_input("this folder is older than the grid: use a newer copy, or run `cluster rotate` with it"))
            }
            Standing::Level => Ok(()),
            Standing::Ahead => {
                print(format_args!("Finishing the last change first: {}.", self.contents.change.what))?;
                self.spread().await
            }
        }
    }

    /// Its file is written with the next roster.
    pub(super) fn make_token(&mut self, holder: TokenDigest) -> Result<()> {
        let (name, token) = (holder.name.clone(), self.contents.config.draw_token(holder)?);
        self.unwritten.get_or_insert_default().tokens.insert(name, token);
        Ok(())
    }

    pub(super) fn withdraw_token(&mut self, name: &str) -> Result<()> {
        let tokens = &mut self.contents.config.api.tokens;
        let position = tokens.iter().position(|token| token.name == name);
        tokens.remove(position.ok_or_else(|| bad_input(format!("there is no token {name:?}")))?);
        self.unwritten.get_or_insert_default().withdrawn_tokens.push(name.to_owned());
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
        self.contents.note(Change::new(operator_name(), &change, self.roster.serial() + 1));
        self.sign()?;
        self.spread().await
    }

    fn sign(&mut self) -> Result<()> {
        self.roster = Roster::sign(self.roster.serial() + 1, &self.contents, &self.secret)?;
        self.save()
    }

    async fn spread(&mut self) -> Result<()> {
        let outcome = self.take_steps().await;
        self.write_box_files()?;
        let missed = outcome?;
        self.named.clear();
        self.write_authority()?;
        let all = self.contents.config.network.boxes.len();
        print(format_args!("{} of {all} boxes have roster {}.", all - missed.len(), self.roster.serial()))?;
        if !missed.is_empty() {
            print("The others will fetch it from any box, once they can:")?;
        }
        missed.iter().take(NAMED_MAX).try_for_each(|line| print(format_args!("  {line}")))
    }

    /// Returns the boxes that missed the last step, and why.
    ///
    /// There are always two steps or more. Another copy of the folder may have given the first one's serial number to a few
    /// boxes, which take only a higher one. Of two such copies, only one can reach most boxes and go on.
    async fn take_steps(&mut self) -> Result<Vec<String>> {
        let first = self.roster.serial();
        loop {
            let boxes = &self.contents.config.network.boxes;
            let answers: Vec<_> =
                stream::iter(boxes).map(|it| self.push(it)).buffered(BOXES_AT_ONCE_MAX).collect().await;
            let (taken, all) = self.count_heard(&answers);
            let missed = Vec::from_iter(answers.into_iter().filter_map(Result::err));
            if 2 * taken <= all {
                bail!(
                    "{} of {all} boxes did not take the change ({}). Finish it with `cluster apply`",
                    all - taken,
                    missed[0]
                );
            }
            let KeyRing { send_with, keys } = &mut self.contents.keys;
            match keys.last() {
                Some(newest) if newest.name != *send_with => *send_with = newest.name.clone(),
                _ if keys.len() > 1 => keys.retain(|key| key.name == *send_with),
                _ if self.roster.serial() == first => {}
                _ => return Ok(missed),
            }
            self.sign()?;
        }
    }

    async fn push(&self, to: &BoxConfig) -> Result<(), String> {
        match self.peers.push(self.contents.config.api_address(&to.name), &self.roster).await {
            Ok(receipt) if receipt == self.contents.secret_of(to, &self.secret).receipt(&self.roster) => Ok(()),
            Ok(_) => Err(format!("{}: another box answers at its address, or it has another roster", to.name)),
            Err(error) => Err(format!("{}: {}", to.name, error.root_cause())),
        }
    }

    fn save(&mut self) -> Result<()> {
        self.unwritten.get_or_insert_default().config_sha256 = sha256_of(&self.contents.config.path()).ok();
        self.write_authority()?;
        self.write_folder()
    }

    fn write_authority(&self) -> Result<()> {
        let (secret, issuer, unwritten) = (self.secret.clone(), self.issuer.clone(), self.unwritten.clone());
        let (roster, unseen) = (self.roster.bytes().to_vec(), self.unseen.clone());
        let saved = Saved { version: VERSION, secret, roster, issuer, unseen, named: self.named.clone(), unwritten };
        WholeFile::create_secret(&self.dir.join(AUTHORITY_FILE))?.finish_with(toml::to_string(&saved)?.as_bytes())
    }

    fn write_folder(&mut self) -> Result<()> {
        let Unwritten { tokens, withdrawn_tokens, .. } = self.unwritten.take().unwrap_or_default();
        tokens.iter().try_for_each(|(name, token)| write_token(&self.dir, name, token))?;
        withdrawn_tokens.iter().for_each(|name| _ = fs::remove_file(named_token_path(&self.dir, name)));
        let config = &self.contents.config;
        let nodes = config.network.boxes.iter().map(|it| {
            let api = format!("https://{}", config.api_address(&it.name));
            NodeState::new(it.name.clone(), it.segment, api, config)
        });
        State::new(nodes.collect()).save(&self.dir)?;
        // While keys are changing, a predecessor's certificate fits all boxes, and this one only some.
        if !self.issuer.is_successor() || self.contents.keys.keys.len() == 1 {
            self.issuer.write_certificate(&self.dir)?;
        }
        config.save()?;
        self.write_authority()
    }

    fn write_box_files(&self) -> Result<()> {
        let folder = BoxFile::path(&self.dir, "any").with_file_name("");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).map_err(bad_file(&folder))?;
        let mut stale = list(&folder)?;
        for config in &self.contents.config.network.boxes {
            let (id, name) = (config.id, config.name.clone());
            let (path, secret) = (BoxFile::path(&self.dir, &name), self.contents.secret_of(config, &self.secret));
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
