//! Boxes in little: they read files, store their rows as objects, and tell the real state.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_input::{
    self as input, Applied, Command, FirstReading, Input, Intake, Position, Refusal, Route, Rule, Rules, Stamp,
};
use xorcast_model::{Digest, NodeId, ObjectId, Patience, SegmentId};

use super::step::*;
use crate::real::{self, TABLE, index_of, window};
use crate::step::{BoxId, WINDOWS, Window, segment_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub window: Window,
    pub content: u8,
    pub line: u8,
    pub is_null: bool,
}

pub struct Grid {
    pub input: Input,
    pub position: Position,
    pub has_key: bool,
    /// A definition is its place in this list.
    definitions: Vec<Options>,
    pub oldest_plausible: Window,
    now_unix_ms: i64,
    objects: Vec<(File, Vec<Row>)>,
}

/// What a sender is told.
pub struct Answer {
    pub rows: Vec<Row>,
    pub is_acknowledged: bool,
    pub is_split: bool,
}

impl Source {
    pub fn real(self) -> input::Source {
        match self {
            Self::Spool(node) => input::Source::new(NodeId(node), input::Source::SPOOL),
            other => input::Source::named(&format!("@{other:?}")),
        }
    }
}

impl File {
    fn sha256(self) -> Digest {
        Digest::of(&[self.content, self.packing, self.has_footer.into()])
    }

    pub fn name(self) -> String {
        format!("{}.{}.{}", self.content, self.packing, self.has_footer)
    }
}

impl Grid {
    pub fn new(rules: Rules, has_key: bool) -> Self {
        let (input, definitions, now_unix_ms) =
            (Input::default(), vec![Options::default()], window(WINDOWS.end).start_unix_s * 1000);
        let mut grid =
            Self { input, position: 0, has_key, definitions, oldest_plausible: 0, now_unix_ms, objects: Vec::new() };
        grid.input.set_rules(rules);
        let (traits, by) = (grid.traits(), Stamp::default());
        grid.apply(Command::CreateTable { name: TABLE.into(), definition: "0".into(), traits, by }).expect("it is new");
        grid
    }

    fn traits(&self) -> input::Traits {
        input::Traits { window_s: real::WINDOW_S, has_key: self.has_key, ..Default::default() }
    }

    fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        self.position += 1;
        self.input.apply(command, self.position).map(|(applied, _)| applied)
    }

    pub fn take_in(&mut self, intake: Intake) -> Result<Applied, Refusal> {
        self.apply(Command::Intake { table: TABLE.into(), intake })
    }

    pub fn set(&mut self, options: Options) {
        let input::Table { name, created_at: id, definition: from, .. } = self.input.table(TABLE).expect("it was made");
        let (to, traits, (statement, by)) = (self.definitions.len().to_string(), self.traits(), Default::default());
        self.definitions.push(options);
        self.apply(Command::AlterTable { name, id, from, to, traits, statement, by }).expect("nobody else alters it");
    }

    pub fn expire(&mut self, index: Window) {
        for default_retention_s in [None, Some(1)] {
            self.now_unix_ms += 10_000;
            let spared = [(TABLE.to_owned(), WINDOWS.filter(|&it| it != index).map(window).collect())].into();
            let age = Command::Age {
                agreed_unix_ms: self.now_unix_ms,
                default_retention_s,
                spared,
                spared_versions: [].into(),
            };
            self.apply(age).expect("input can always age");
        }
    }

    pub fn withdraw(&mut self, file: File, index: Window) -> bool {
        let (whom, file, by) = (input::Whom::Source(file.source.real()), file.sha256().to_string(), Stamp::default());
        self.take_in(Intake::Withdraw { whom, window: window(index), file, by }) == Ok(Applied::Changed)
    }

    /// Gives the files that have lost rows.
    pub fn write_off(&mut self, segment: u16, index: Window) -> BTreeSet<File> {
        let (segment, windows) = (SegmentId(segment), [window(index)].into());
        let files = Vec::from_iter(self.files(index).into_iter().filter(|it| it.segment == segment));
        let lost = files.iter().flat_map(|file| &file.objects).map(|object| object.id).collect();
        self.take_in(Intake::WriteOff { segment, windows, lost, by: Stamp::default() }).expect("it is never refused");
        self.rows_of(&files).into_iter().map(|it| it.1).collect()
    }

    pub fn vouch(&mut self, source: Source, index: Window, files: &[File], is_pushed: bool) {
        let files = files.iter().map(|file| (file.sha256(), file.name())).collect();
        let (seen, via, real) = (self.position, source.real().node.unwrap_or_default(), source.real());
        let intake = match source {
            Source::Stream => Intake::Stream { source: real, via, word: word(WINDOWS.end + 1), seen },
            _ => Intake::Receipt { source: real, via, window: window(index), files, is_pushed, seen },
        };
        self.take_in(intake).expect("it is fresh");
    }

    pub fn files(&self, index: Window) -> Vec<input::File> {
        self.input.unsealed().expect("nothing is sealed").files(TABLE, window(index), None, input::PAGE_ITEMS_MAX)
    }

    /// Sorted, each with the file that it came in.
    pub fn rows_of(&self, files: &[input::File]) -> Vec<(Row, File)> {
        let objects = files.iter().flat_map(|file| &file.objects).map(|object| &self.objects[object.id.0 as usize]);
        objects.flat_map(|(file, rows)| rows.iter().map(|&row| (row, *file))).sorted().collect()
    }

    pub fn send(&mut self, file: File, way: Way, via: BoxId, is_lost: bool) -> Result<Answer, Refusal> {
        let (mut is_split, mut first) = (way != Way::Push || self.has_key, None);
        loop {
            match self.try_to_send(file, way, via, is_lost, is_split, first.as_ref()) {
                Err(Refusal::NeedsSplit { .. }) if !is_split => is_split = true,
                Err(Refusal::ReadBefore(it)) if first.is_none() => first = Some(it),
                outcome => return outcome,
            }
        }
    }

    fn read(&self, file: File, way: Way, is_split: bool, first: Option<&FirstReading>) -> Vec<Row> {
        let definition = first.map_or(self.definitions.len() - 1, |it| it.definition.parse().expect("it is a number"));
        // A stream's rows were read when they were written.
        let options = if file.source == Source::Stream { Options::default() } else { self.definitions[definition] };
        let was_pushed = !is_split || first.is_some_and(|it| it.pushed_into.is_some());
        let oldest =
            if way == Way::Load || was_pushed || file.source == Source::Stream { 0 } else { self.oldest_plausible };
        let plausible =
            first.and_then(|it| it.windows).map_or(oldest..=WINDOWS.end, |it| index_of(it.0)..=index_of(it.1));
        let row = |line: u8| {
            let later = if is_split { usize::from(line / 2) + usize::from(options.has_zone) } else { 0 };
            Row { window: file.first_window() + later, content: file.content, line, is_null: options.has_null }
        };
        let bad_rows = if file.has_footer { 4 } else { u8::from(file.content == EXPORTS - 1) };
        let first_good = if options.is_lenient { 0 } else { bad_rows };
        (first_good..4).map(row).filter(|row| plausible.contains(&row.window)).collect()
    }

    fn try_to_send(
        &mut self,
        file: File,
        way: Way,
        via: BoxId,
        is_lost: bool,
        is_split: bool,
        first: Option<&FirstReading>,
    ) -> Result<Answer, Refusal> {
        let (rows, sha256) = (self.read(file, way, is_split, first), file.sha256());
        let (is_flawed, blake3) = (rows.len() < 4, Digest::of(&sha256.0));
        let unpacked = (file.packing > 0).then(|| File { packing: 0, ..file }.sha256());
        if rows.is_empty() {
            let (source, files) = (file.source.real(), self.input.unsealed().expect("nothing is sealed"));
            if let Some(first) = files
                .first_reading(TABLE, &source, [sha256, blake3], None)
                .filter(|_| files.rules().has(Rule::KnownResends))
            {
                return Err(Refusal::ReadBefore(first));
            }
            let rejection = input::Rejection {
                name: file.name(),
                reason: "a footer".into(),
                windows: [window(file.first_window())].into(),
                unpacked,
            };
            self.take_in(Intake::Reject { source, via: NodeId(via), sha256, rejection })?;
        } else if is_flawed && matches!(way, Way::Push | Way::Load) {
            return Err(Refusal::Invalid("its sender is told of the flaw".into()));
        }
        let mut parts = BTreeMap::new();
        for own in rows.chunk_by(|a, b| a.window == b.window) {
            let (node, segment, rows) = (NodeId(via), SegmentId(segment_of(via)), own.len() as u64);
            let objects = vec![real::object(ObjectId(self.objects.len() as u64), node, blake3, rows)];
            parts.insert(
                window(own[0].window),
                input::File { node, segment, name: file.name(), content: blake3, rows, objects },
            );
            self.objects.push((file, own.to_vec()));
        }
        let (mut entries, mut listed_from) = (Vec::new(), None);
        while let Some(part) = parts.pop_last().filter(|_| way != Way::HalfSpool || entries.is_empty()) {
            let route = match way {
                Way::Spool | Way::HalfSpool => Route::Spooled,
                Way::Push if is_split => Route::PushedByTime,
                Way::Push => Route::Pushed,
                Way::Load => Route::Loaded,
            };
            let plain =
                input::Delivery::new(file.source.real(), NodeId(via), route, [sha256, blake3], part.0, self.position);
            entries.push(input::Delivery {
                listed_from: listed_from.replace(part.0),
                parts: vec![part],
                is_complete: parts.is_empty(),
                flaw: is_flawed.then(|| "rows were set aside".into()),
                set_aside_rows: 4 - rows.len() as u64,
                has_optional_column: file.content == 0,
                word: (file.source == Source::Stream).then(|| word(0)),
                unpacked,
                read_at: first.map(|it| it.at),
                ..plain
            });
        }
        let is_acknowledged = !is_flawed && entries.iter().any(|it| it.is_complete);
        if way == Way::Load {
            self.take_in(Intake::Load { files: entries.clone(), by: Stamp::default() })?;
        }
        for entry in entries {
            if let (Applied::Delivered(it), true) = (self.take_in(Intake::Deliver(entry.clone()))?, is_lost) {
                let replaces = it.earlier.iter().map(|object| object.id).collect();
                self.take_in(Intake::Deliver(input::Delivery { replaces, ..entry }))?;
            }
        }
        Ok(Answer { rows, is_acknowledged, is_split })
    }
}

/// The stream has come without a gap up to the start of this window.
fn word(through: Window) -> input::Word {
    let [first, unix_ms] = [0, through].map(|it| window(it).start_unix_s * 1000);
    let mut spans = input::Spans::default();
    spans.add((first, unix_ms), 0);
    input::Word {
        patience: Patience { lateness_s: Some(0), silence_s: 60 },
        hold: input::Hold::Writes,
        run: 1,
        marks: input::Marks::default(),
        spans,
        through_unix_ms: unix_ms,
        has_lost_rows: false,
        now_unix_ms: unix_ms,
        lead_ms: 0,
        census: None,
        skips: None,
    }
}
