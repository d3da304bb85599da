//! All tables, and how they are made, altered and dropped.

use std::collections::{BTreeMap, BTreeSet};

use imbl::OrdMap;
use minicbor::{Decode, Encode};
use xorcast_model::wire::Malformed;
use xorcast_model::{NodeId, Window};

use crate::persistent::{self, Shared};
use crate::shelf::LOOSE_BYTES_MAX;
use crate::source::Standing;
use crate::table::TableData;
use crate::window::{Expiries, Expiry};
use crate::{
    Applied, Command, LookupVersion, Position, Refusal, Rule, Rules, Table, TableId, Traits, Verdict, changed,
    check_name,
};

const DROPPED_TABLES_MAX: usize = 256;
const FILES_OF_DROPPED_TABLE_MAX: usize = 1 << 13;

/// By table, the windows whose own facts a command has changed.
pub type Touched = BTreeMap<String, BTreeSet<Window>>;

/// A clone shares everything.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Input {
    #[cbor(n(0), with = "persistent::map")]
    pub(crate) tables: OrdMap<String, Shared<TableData>>,
    /// What the next table of each name starts with.
    #[cbor(n(1), with = "persistent::map")]
    pub(crate) legacies: OrdMap<String, Shared<TableData>>,
    /// The boxes that may have fed a table which the last forced recovery lost.
    #[n(2)]
    pub(crate) roll: BTreeSet<NodeId>,
    /// When a history was last given up, by a forced recovery or a restore.
    #[n(30)]
    pub(crate) amnesia_until_unix_ms: Option<i64>,
    /// Not stored: the log has the cluster version, and sets this whenever it loads a state.
    #[cbor(skip)]
    pub(crate) rules: Rules,
}

impl Input {
    pub fn apply(&mut self, command: Command, now: Position) -> Result<(Applied, Touched), Refusal> {
        let verdict = self.execute(command, now);
        let touched = self.settle(now);
        Ok((verdict?, touched))
    }

    fn execute(&mut self, command: Command, now: Position) -> Verdict {
        let rules = self.rules;
        match command {
            Command::CreateTable { name, definition, traits, .. } => self.create(name, definition, traits, now),
            Command::AlterTable { name, id, from, to, traits, .. } => {
                let data = self.data_mut(&name)?;
                data.check_may_gain_key(traits)?;
                let was_announced = data.takes_only_announced();
                data.alter(id, from, to, traits, now).inspect(|_| data.follow_declaration(was_announced))
            }
            Command::DropTable { name, id, .. } => changed(self.drop_table(name, id, now).is_some()),
            Command::SetRetention { table, retention_s, .. } => {
                changed(std::mem::replace(&mut self.data_mut(&table)?.table.retention_s, retention_s) != retention_s)
            }
            Command::LoadLookup { table, files, seen, by, set_aside_rows } => {
                let new = LookupVersion {
                    loaded: by,
                    files,
                    set_aside_rows: set_aside_rows.filter(|_| rules.has(Rule::SetAsideCounts)),
                };
                self.data_mut(&table)?.load_lookup(new, seen, rules, now)
            }
            Command::RestoreLookup { table, version, files } => self.data_mut(&table)?.restore_lookup(version, files),
            Command::NoteSpills { table, window, spills } => {
                let known = self.windowed_mut(&table)?.spills.entry(window).or_default();
                spills.0.into_iter().for_each(|run| known.add_run_by(rules, run));
                changed(true)
            }
            Command::Sealing(change) => self.change_sealing(change, now),
            Command::Intake { table, intake } => self.windowed_mut(&table)?.take_in(intake, rules, now),
            Command::Age { agreed_unix_ms, default_retention_s, spared, spared_versions } => {
                let did_date = self.date(agreed_unix_ms);
                let expire = |default_s| self.expire(agreed_unix_ms, default_s, &spared, &spared_versions, now);
                changed(default_retention_s.is_some_and(expire) || did_date)
            }
        }
    }

    pub(crate) fn settle(&mut self, now: Position) -> Touched {
        let open = self.names_where(|data| !data.touched.is_empty() || !data.shelf.is_settled());
        let settled = open.into_iter().map(|name| (self.tables[&name].settle(now), name));
        let touched =
            settled.filter(|(windows, _)| !windows.is_empty()).map(|(windows, name)| (name, windows)).collect();
        self.limit_loose_blocks(LOOSE_BYTES_MAX);
        touched
    }

    /// The table that has been idle for longest gives way.
    pub(crate) fn limit_loose_blocks(&mut self, bytes_max: usize) {
        loop {
            let shelves =
                || self.tables.iter().map(|(name, data)| (name, &data.shelf)).filter(|it| it.1.loose_bytes() > 0);
            let excess = shelves().map(|it| it.1.loose_bytes()).sum::<usize>().saturating_sub(bytes_max);
            let Some((name, idlest)) = shelves().min_by_key(|it| it.1.used_at()).filter(|_| excess > 0) else { return };
            let (name, bytes) = (name.clone(), idlest.loose_bytes().saturating_sub(excess));
            self.tables[&name].shelf.tighten_to(bytes);
        }
    }

    pub(crate) fn names_where(&self, is_meant: impl Fn(&TableData) -> bool) -> Vec<String> {
        self.tables.iter().filter(|(_, data)| is_meant(data)).map(|(name, _)| name.clone()).collect()
    }

    /// Whether all that is compressed in a state which was just read can be unpacked.
    pub fn check(&self) -> Result<(), Malformed> {
        self.tables.values().chain(self.legacies.values()).try_for_each(|data| data.shelf.check())
    }

    pub fn table(&self, name: &str) -> Option<Table> {
        self.data(name).map(|data| data.table.clone())
    }

    pub fn table_id(&self, name: &str) -> Option<TableId> {
        self.data(name).map(|data| data.table.created_at)
    }

    pub fn tables(&self) -> Vec<Table> {
        self.tables.values().map(|data| data.table.clone()).collect()
    }

    /// 0 for a table without windows.
    pub fn window_s(&self, table: &str) -> u32 {
        self.data(table).map_or(0, |data| data.table.window_s)
    }

    /// The definition with which a job that was pinned at this position reads the table.
    pub fn definition_at(&self, table: &str, position: Position) -> Option<&str> {
        Some(self.data(table)?.definition_at(position))
    }

    pub(crate) fn data(&self, table: &str) -> Option<&TableData> {
        self.tables.get(table).map(|data| &**data)
    }

    pub(crate) fn data_mut(&mut self, table: &str) -> Result<&mut TableData, Refusal> {
        Ok(self.tables.get_mut(table).ok_or_else(|| Refusal::NoTable(table.to_owned()))?)
    }

    fn windowed_mut(&mut self, table: &str) -> Result<&mut TableData, Refusal> {
        let data = self.data_mut(table)?;
        if data.table.is_lookup { Err(Refusal::IsLookup(table.to_owned())) } else { Ok(data) }
    }

    fn create(&mut self, name: String, definition: String, traits: Traits, now: Position) -> Verdict {
        let Traits { is_lookup, window_s, has_key, counts_equal_files, takes_only_announced } = traits;
        check_name("a table's name", &name)?;
        if let Some(data) = self.data(&name) {
            // The script that set up an older collector still works.
            let is_known =
                data.replaced_definitions.values().chain([&data.table.definition]).any(|it| *it == definition);
            return if is_known { changed(false) } else { Err(Refusal::TableExists(name)) };
        } else if window_s == 0 && !is_lookup {
            return Err(Refusal::Invalid("a table's windows must last a second or more".into()));
        }
        // A history that was lost may have had a table of this name.
        if !is_lookup && self.amnesia_until_unix_ms.is_some() {
            self.heir_mut(&name);
        }
        let mut data = if is_lookup { None } else { self.legacies.remove(&name) }.unwrap_or_default();
        let (window_s, created_at, retention_s) = (if is_lookup { 0 } else { window_s }, now, None);
        data.table = Table {
            name,
            definition,
            is_lookup,
            created_at,
            retention_s,
            window_s,
            has_key,
            counts_equal_files,
            takes_only_announced,
        };
        data.was_fitted_to_announced = self.rules.has(Rule::DeclaredSources).then_some(false);
        self.tables.insert(data.table.name.clone(), data);
        changed(true)
    }

    fn drop_table(&mut self, name: String, id: TableId, now: Position) -> Option<()> {
        self.table_id(&name).filter(|&it| it == id)?;
        let mut data = self.tables.remove(&name)?;
        if !data.table.is_lookup {
            data.become_legacy(self.rules, now);
            if self.legacies.len() >= DROPPED_TABLES_MAX {
                let oldest = self.legacies.iter().min_by_key(|(_, it)| it.table.created_at)?.0.clone();
                self.legacies.remove(&oldest);
            }
            self.legacies.insert(name, data);
        }
        Some(())
    }
}

impl TableData {
    fn check_may_gain_key(&self, traits: Traits) -> Result<(), Refusal> {
        let spilling = self.spills.keys().rfind(|&window| self.windows.contains_key(window));
        let Some(window) = spilling.filter(|_| traits.has_key && !self.table.has_key) else { return Ok(()) };
        Err(Refusal::Invalid(format!(
            "window {window} may have pushed rows of other windows, and their copies would count in both. Push each \
             window's rows by themselves or use a spool, and add the key once that window has expired"
        )))
    }

    pub fn alter(&mut self, id: TableId, from: String, to: String, traits: Traits, now: Position) -> Verdict {
        let table = &mut self.table;
        if table.created_at != id {
            return Err(Refusal::NoTable(table.name.clone()));
        } else if table.definition == to {
            return changed(false);
        } else if table.definition != from {
            return Err(Refusal::Invalid(format!("table {:?} was altered meanwhile: try again", table.name)));
        }
        (table.definition, table.has_key, table.counts_equal_files) = (to, traits.has_key, traits.counts_equal_files);
        self.declare_sources(traits.takes_only_announced);
        self.replaced_definitions.insert(now, from);
        changed(true)
    }

    /// Its sources still owe receipts, its results still hold its files, and what was withdrawn may come again.
    fn become_legacy(&mut self, rules: Rules, now: Position) {
        if rules.has(Rule::LoadSpans) && self.has_had_loads() {
            self.note_lost_covers();
        }
        self.expire(&self.windows.keys().copied().collect(), FILES_OF_DROPPED_TABLE_MAX, rules, now);
        self.settle(now);
        self.shelf.tighten_to(0);
        let windows = self.expiries.0.keys().filter(|_| !self.losses.is_empty());
        let digests = windows.map(|&window| ((self.table.created_at, window), (now, self.content(window).digest)));
        let former_digests = OrdMap::from_iter(digests).union(self.former_digests.clone());
        let Self { table, sources, shelf, expiries, losses, spent, withdrawn, dismissed, lost_covers, .. } =
            std::mem::take(self);
        let heard = sources.into_iter().filter(|(_, facts)| facts.standing != Standing::Presumed);
        let sources = heard.filter_map(|(source, facts)| Some((source, facts.successor(rules)?))).collect();
        let emptied = |Expiry { at, forgotten, .. }| Expiry { at, forgotten, known_from: now, ..Expiry::default() };
        let expiries = Expiries(expiries.0.into_iter().map(|(window, expiry)| (window, emptied(expiry))).collect());
        let table = Table { created_at: now, ..table };
        *self = Self {
            table,
            sources,
            shelf,
            expiries,
            losses,
            spent,
            withdrawn,
            dismissed,
            former_digests,
            lost_covers,
            ..Self::default()
        };
    }
}
