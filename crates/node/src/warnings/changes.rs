//! What an admin may change: where warnings go, and a warning that no result will clear.

use xorcast_catalog::{Command, RECEIVERS, Refusal, WARNINGS};
use xorcast_model::{Moment, cbor};
use xorcast_warn::{Board, Receiver, Receivers, Subject, Topic, Version};

use crate::{Error, Node, Result, api};

pub(super) const RECEIVERS_MAX: usize = 8;
const NAME_BYTES_MAX: usize = 100;
const KEY_BYTES_MAX: usize = 256;

pub(super) fn open_receivers(value: Option<&[u8]>) -> Receivers {
    value.and_then(|it| cbor::decode(it).ok()).unwrap_or_default()
}

impl Node {
    pub async fn set_receiver(
        &self,
        who: &str,
        api::SetReceiver { name, url, ca, labels }: api::SetReceiver,
    ) -> Result<()> {
        self.check_has_warnings()?;
        if !(1..=NAME_BYTES_MAX).contains(&name.len())
            || !name.chars().all(|it| it.is_alphanumeric() || "-_".contains(it))
        {
            return Err(Error::invalid(format!("a receiver's name is 1 to {NAME_BYTES_MAX} letters, digits, - and _")));
        }
        let receiver = Receiver { url, authority: ca, labels, set_unix_ms: Some(self.best_unix_ms()) };
        receiver.check().map_err(Error::invalid)?;
        let set = |value: Option<&[u8]>| {
            let mut all = open_receivers(value);
            all.remove(&name);
            if let Some((twin, _)) = all.iter().find(|it| receiver.is_twin_of(it.1)) {
                return Err(Error::invalid(format!("receiver {twin:?} has that address")));
            } else if all.len() >= RECEIVERS_MAX {
                return Err(Error::invalid(format!("a grid may have {RECEIVERS_MAX} receivers")));
            }
            all.insert(name.clone(), receiver.clone());
            Ok(Some(cbor::encode(&all).into()))
        };
        self.note_former(who, &name, Some(&receiver)).await?;
        self.change_setting(who, RECEIVERS, set).await
    }

    pub async fn remove_receiver(&self, who: &str, name: &str) -> Result<()> {
        let remove = |value: Option<&[u8]>| {
            let mut all = open_receivers(value);
            Ok(all.remove(name).map(|_| cbor::encode(&all).into()))
        };
        self.note_former(who, name, None).await?;
        self.change_setting(who, RECEIVERS, remove).await
    }

    /// It need not be on the board: an island that never came back may have raised it.
    pub async fn dismiss_warning(
        &self,
        who: &str,
        api::DismissWarning { schedule, key }: api::DismissWarning,
    ) -> Result<()> {
        self.check_has_warnings()?;
        if schedule.len() > NAME_BYTES_MAX || key.as_ref().is_some_and(|it| it.len() > KEY_BYTES_MAX) {
            return Err(Error::invalid("no warning has so long a name"));
        }
        let (all, now_unix_ms) = (self.catalog.schedules(self.deadline()).await?, self.grid_unix_ms().await?);
        let alert = all.get(&schedule).and_then(|it| Some((it.alert.as_ref()?.defined_unix_ms, it.window_s)));
        let (defined_unix_ms, window_s) = alert.unwrap_or((now_unix_ms, 1));
        let version = Version::after(defined_unix_ms, Moment::new(now_unix_ms, window_s).closed);
        let islands = self.link.grid().segments().into_iter().map(Some).chain([None]).map(Subject::Stale);
        let subjects = key.clone().map_or(Vec::from_iter(islands), |key| vec![Subject::Key(key)]);
        let dismiss = |value: Option<&[u8]>| {
            let mut board = Board::open(value);
            for subject in subjects.clone() {
                board.dismiss(Topic { alert: schedule.clone(), subject }, version);
            }
            Ok(Some(board.seal()))
        };
        self.change_setting(who, WARNINGS, dismiss).await?;
        let what = format!(
            "dismissed the warning of {schedule:?} {}",
            key.map_or("as stale".into(), |it| format!("for {it:?}"))
        );
        self.propose(Command::Note { what, by: self.stamp(who) }).await.map(drop)
    }

    pub(super) async fn change_setting(
        &self,
        who: &str,
        name: &str,
        change: impl Fn(Option<&[u8]>) -> Result<Option<Vec<u8>>>,
    ) -> Result<()> {
        let deadline = self.deadline();
        loop {
            let setting = self.catalog.setting(name.into(), deadline).await?;
            let (replaces_version, old) = setting.map_or((0, None), |it| (it.version, Some(it.value)));
            let Some(value) = change(old.as_deref())?.filter(|it| Some(it) != old.as_ref()) else { return Ok(()) };
            let command = Command::SetSetting { name: name.into(), replaces_version, value, by: self.stamp(who) };
            match self.catalog.propose(command, deadline).await {
                Err(xorcast_catalog::Error::Refused(Refusal::SettingChanged { .. })) => {}
                applied => return Ok(applied.map(drop)?),
            }
        }
    }
}
