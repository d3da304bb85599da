//! Who did what, and a job's pinned input as files that the reference run reads.

mod releases;

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;
use xorcast_catalog::{Command, Leadership, PinnedInput, Position};
use xorcast_model::Object;
use xorcast_net::Class;

pub(crate) use self::releases::Of;
use crate::{Error, ErrorKind, Node, Result, api};

/// Of stored chunks. A part is made in memory, and is about three times this.
const PART_BYTES: u64 = 8 << 20;
const FETCHES_AT_ONCE_MAX: usize = 8;
const NOTE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A line for the audit log, about a roster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    #[serde(rename = "changed_by")]
    pub who: String,
    #[serde(rename = "change")]
    pub what: String,
}

impl Change {
    pub fn new(who: String, what: &str, serial: u64) -> Self {
        Self { who, what: format!("{what} (roster {serial})") }
    }

    /// A grid's first change names none.
    fn serial_in(what: &str) -> Option<u64> {
        what.rsplit_once(" (roster ")?.1.strip_suffix(')')?.parse().ok()
    }
}

impl Node {
    /// For changes that reach the boxes from outside the log. Whichever box leads records those that follow the last one
    /// that the log has on `topic`. It returns when their sender goes.
    pub async fn note_changes(&self, topic: &str, mut changes: watch::Receiver<Vec<Change>>) {
        loop {
            let lead = self.catalog.lead().await;
            let known = changes.borrow_and_update().clone();
            let is_noted = self.note_new_changes(&lead, topic, &known).await.is_ok();
            tokio::select! { biased;
                () = lead.lost() => {}
                () = sleep(NOTE_RETRY_DELAY), if !is_noted => {}
                changed = changes.changed() => if changed.is_err() { return },
            }
        }
    }

    async fn note_new_changes(&self, lead: &Leadership, topic: &str, changes: &[Change]) -> Result<()> {
        for change in changes {
            let last = lead.state(|state| state.setting(topic));
            let Change { who, what } = change.clone();
            if last
                .as_ref()
                .is_none_or(|last| Change::serial_in(&String::from_utf8_lossy(&last.value)) < Change::serial_in(&what))
            {
                lead.propose(Command::Note { what: what.clone(), by: self.stamp(&who) }).await?;
                let (name, replaces_version) = (topic.to_owned(), last.map_or(0, |last| last.version));
                lead.propose(Command::SetSetting { name, replaces_version, value: what.into(), by: self.stamp(&who) })
                    .await?;
            }
        }
        Ok(())
    }

    /// Newest first.
    pub async fn audit(&self, before: Option<Position>, limit: usize) -> Result<Vec<api::AuditEntry>> {
        let view = |entry: xorcast_catalog::AuditEntry| api::AuditEntry {
            position: entry.position,
            unix_ms: entry.by.unix_ms,
            who: entry.by.who,
            // A roster's change has names already.
            what: match Change::serial_in(&entry.what) {
                Some(_) => entry.what,
                None => self.link.grid().with_names(&entry.what),
            },
        };
        Ok(self.catalog.audit(before, limit, self.deadline()).await?.into_iter().map(view).collect())
    }

    /// Begins an export, and records that.
    pub async fn job_input(&self, who: &str, id: &str) -> Result<api::JobInput> {
        let (input, grid) = (self.pinned_input(id).await?, self.link.grid());
        self.propose(Command::Note { what: format!("exported the input of job {id:?}"), by: self.stamp(who) }).await?;
        let mut ids = std::collections::BTreeMap::new();
        for (table, bundles) in &input.results {
            ids.insert(table, self.ids_of(table, xorcast_catalog::Bundle::all_of(bundles)).await?);
        }
        let tables = input.query.tables.iter().map(|table| {
            let files = input.files.get(&table.name).into_iter().flatten().map(|file| api::InputFile {
                node: grid.name(file.node),
                name: file.name.clone(),
                digest: file.content.to_string(),
                rows: file.rows,
            });
            let (name, definition) = (table.name.clone(), table.definition.clone());
            let results = ids.get(&name).cloned().unwrap_or_default();
            let parts = parts(&input, &name).len() + results.len();
            api::InputTable { parts, name, definition, files: files.collect(), results }
        });
        let unix_ms = self.committed_unix_ms(id).await?.unwrap_or(i64::MAX);
        let (time_zone_rules, release) =
            tokio::try_join!(self.release_at(Of::ZoneRules, unix_ms), self.release_at(Of::Program, unix_ms))?;
        let mut infos = Vec::new();
        for table in &input.query.tables {
            infos.push(self.table_info(table.definition.clone()).await?);
        }
        let span = input.query.window.as_ref().and_then(|it| it.span(infos));
        let (window_start, window_end) = span.map(|it| (it.start.to_string(), it.end.to_string())).unzip();
        Ok(api::JobInput {
            tables: tables.collect(),
            window_start,
            window_end,
            time_zone_rules,
            release,
            now_unix_ms: input.query.now_unix_ms,
        })
    }

    pub async fn job_input_part(&self, id: &str, table: &str, part: usize) -> Result<Bytes> {
        let input = self.pinned_input(id).await?;
        let own = input.query.tables.iter().find(|it| it.name == table);
        if let Some((table, bundles)) = own.zip(input.results.get(table))
            && let Some(rows) = self.export_result(table, bundles, part).await?
        {
            return Ok(rows);
        }
        let definition = own.map(|it| it.definition.clone());
        let (definition, objects) = definition.zip(parts(&input, table).into_iter().nth(part)).ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("table {table:?} has no part {part} in this job"))
        })?;
        let fetches: Vec<_> = objects.into_iter().map(|object| self.vault.fetch_all(Class::Output, object)).collect();
        let chunks = stream::iter(fetches).buffered(FETCHES_AT_ONCE_MAX).try_concat().await?;
        let engine = self.engine.clone();
        Ok(self.cpu.heavy(move || engine.export(&definition, &chunks)).await?)
    }

    async fn pinned_input(&self, id: &str) -> Result<PinnedInput> {
        Ok(self.catalog.pinned_input(id.to_owned(), self.deadline()).await??)
    }
}

/// The same on every box, and after any repair.
fn parts<'a>(input: &'a PinnedInput, table: &str) -> Vec<Vec<&'a Object>> {
    let (mut parts, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for object in input.objects(table) {
        bytes += object.bytes;
        match parts.last_mut() {
            Some(part) if bytes <= PART_BYTES => part.push(object),
            _ => {
                parts.push(vec![object]);
                bytes = object.bytes;
            }
        }
    }
    parts
}
