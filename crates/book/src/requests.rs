//! A box may be paused with a request in hand. Its client then repeats the request through another box, and goes on to
//! other changes, which the first copy must not undo when it lands.
//!
//! So each thing that an operator can change has a revision number: the position of its last change. A request says which
//! position it saw. Only a client that still waits can tell that its request is no stale copy, so it is told to ask again.
//!
//! A box that is paused or cut off may read the position long after its client has gone. So the client is handed one, and
//! sends it back with the request. Whatever anyone asks for once that client has stopped waiting lies after that position.
//! A request is overtaken only by those that it could undo, so that many clients can ask for things of one [`Kind`] at once.

use minicbor::{Decode, Encode};
use xorcast_input::{self as input, Intake, Position, Rule, Rules, Source, Stamp, Whom};
use xorcast_model::{Digest, SegmentId};

use crate::command::Verdict;
use crate::stored::{List, Map};
use crate::{Command, NormalChange, Refusal, ScheduleChange, State};

const CHANGES_MAX: usize = 20_000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum Subject {
    /// See [`input::Command::subject`].
    #[n(0)]
    Input(#[n(0)] Digest),
    /// That of any table.
    #[n(1)]
    Retention,
    #[n(2)]
    Schedule(#[n(0)] String),
    #[n(3)]
    Backfills(#[n(0)] String),
    #[n(4)]
    Cancellation(#[n(0)] String),
    /// Any request of this kind about it that has succeeded, even if it changed nothing.
    #[n(5)]
    Requests(#[n(0)] Topic, #[n(1)] String, #[n(2)] Kind),
    /// Any that gave up a table's box or one of its sources, or a source with `@`.
    #[n(6)]
    Feeder(#[n(0)] String, #[n(1)] Whom),
    /// Any that began to write off a table's files on this segment.
    #[n(7)]
    WriteOff(#[n(0)] String, #[n(1)] SegmentId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Topic {
    #[n(0)]
    Table,
    #[n(1)]
    Schedule,
    #[n(2)]
    Job,
    #[n(3)]
    Setting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Kind {
    /// It sets or removes the thing as a whole.
    #[n(0)]
    Decree,
    /// It asks for a table or a job that is there, so it changes nothing, or is refused for its definition.
    #[n(1)]
    Affirmation,
    #[n(2)]
    Load,
    #[n(3)]
    Withdrawal,
    #[n(4)]
    Dismissal,
    #[n(5)]
    Loss,
    #[n(6)]
    Start,
    #[n(7)]
    Stop,
    #[n(8)]
    Replacement,
    #[n(9)]
    StatedTime,
}

impl Kind {
    /// Loads and the times that they state come all the time, and would starve an operator.
    const OVERTAKING: [Self; 8] = [
        Self::Decree,
        Self::Affirmation,
        Self::Withdrawal,
        Self::Dismissal,
        Self::Loss,
        Self::Start,
        Self::Stop,
        Self::Replacement,
    ];

    fn could_undo(self, later: Self) -> bool {
        match (self, later) {
            (Self::Decree, _) => true,
            (Self::Affirmation, _) | (_, Self::Affirmation) | (Self::Load, Self::Loss) => false,
            _ => self != later,
        }
    }
}

impl Command {
    /// The same for a client that was still waiting when the log was at `position`, if a later request could be undone
    /// by it. One that has named no position gives the highest.
    pub fn asked_at(&self, position: Position, rules: Rules) -> Option<Self> {
        let is_ordered = rules.has(Rule::OrderedRequests) && self.change().topic().is_some();
        let seen = match *self {
            Self::AsOf { seen, .. } => seen.min(position),
            _ if is_ordered => position,
            _ => return None,
        };
        Some(Self::AsOf { seen, change: Box::new(self.change().clone()), asked_at: is_ordered.then_some(position) })
    }

    /// A write-off picks its files as it runs, so a stale copy would pick others. Each takes its turn by this, first of all.
    pub fn begin_write_off(table: String, segment: SegmentId) -> Self {
        let intake = Intake::WriteOff { segment, windows: [].into(), lost: [].into(), by: Stamp::default() };
        input::Command::Intake { table, intake }.into()
    }

    /// What it gives up, if that is wider than a window.
    fn target(&self) -> Option<Subject> {
        let Self::Input(input::Command::Intake { table, intake }) = self else { return None };
        match intake {
            Intake::StopFeeding { whom, .. } | Intake::DeclareLost { whom, .. } => Some(match *whom {
                Whom::Source(Source { node: Some(node), .. }) => Subject::Feeder(table.clone(), Whom::Box(node)),
                _ => Subject::Feeder(table.clone(), whom.clone()),
            }),
            Intake::WriteOff { segment, windows, .. } if windows.is_empty() => {
                Some(Subject::WriteOff(table.clone(), *segment))
            }
            _ => None,
        }
    }

    fn topic(&self) -> Option<(Topic, &String)> {
        use input::Command::{AlterTable, CreateTable, DropTable, LoadLookup, SetRetention};
        Some(match self {
            Self::Input(CreateTable { name, .. } | AlterTable { name, .. } | DropTable { name, .. }) => {
                (Topic::Table, name)
            }
            Self::Input(SetRetention { table, .. } | LoadLookup { table, .. }) => (Topic::Table, table),
            Self::Input(deed @ input::Command::Intake { table, .. })
                if deed.describe().is_some() || self.target().is_some() =>
            {
                (Topic::Table, table)
            }
            Self::Backdate(backdating) => (Topic::Table, &backdating.table),
            Self::Schedules(
                ScheduleChange::Set { name, .. }
                | ScheduleChange::Remove { name, .. }
                | ScheduleChange::Backfill { name, .. },
            )
            | Self::Normal { schedule: name, change: NormalChange::Accept { .. } } => (Topic::Schedule, name),
            Self::Submit(submission) if !crate::is_query_id(&submission.id) => (Topic::Job, &submission.id),
            Self::Cancel { job, .. } if !crate::is_query_id(job) => (Topic::Job, job),
            Self::SetSetting { name, .. } => (Topic::Setting, name),
            _ => return None,
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Revisions {
    #[n(0)]
    numbers: Map<Subject, Position>,
    #[n(1)]
    order: List<(Position, Subject)>,
    /// Stands for the number of any subject that has none.
    #[n(2)]
    pub(crate) floor: Position,
}

impl Revisions {
    pub fn raise(&mut self, subject: Subject, now: Position) {
        self.numbers.insert(subject.clone(), now);
        self.order.push_back((now, subject));
        if self.order.len() > CHANGES_MAX
            && let Some((at, oldest)) = self.order.pop_front()
            && self.numbers.get(&oldest) == Some(&at)
        {
            self.numbers.remove(&oldest);
            self.floor = at;
        }
    }

    fn of(&self, subject: &Subject) -> Position {
        self.numbers.get(subject).copied().unwrap_or(self.floor)
    }
}

impl State {
    /// See [`Command::begin_write_off`].
    pub fn write_off_began_at(&self, table: &str, segment: SegmentId) -> Position {
        self.revisions.of(&Subject::WriteOff(table.into(), segment))
    }

    pub(crate) fn in_its_turn(
        &mut self,
        asked_at: Option<Position>,
        change: Command,
        execute: fn(&mut Self, Command) -> Verdict,
    ) -> Verdict {
        let asked_at = asked_at.filter(|_| self.rules().has(Rule::OrderedRequests));
        let (Some(asked_at), Some((topic, name))) = (asked_at, change.topic()) else { return execute(self, change) };
        let (name, kind) = (name.clone(), self.kind_of(&change));
        let requests = |kind| Subject::Requests(topic, name.clone(), kind);
        let overtakes = |later| kind.could_undo(later) || (later == kind && !self.may_pass_its_like(&change, asked_at));
        if Kind::OVERTAKING.into_iter().any(|it| self.revisions.of(&requests(it)) > asked_at && overtakes(it)) {
            return Err(Refusal::Overtaken);
        }
        // Those of its kind pass each other, but for its own copies.
        let copies = match &change {
            Command::Input(deed @ input::Command::Intake { .. }) => deed.subject().map(Subject::Input),
            _ => None,
        };
        let subjects = copies.into_iter().chain(change.target()).chain([requests(kind)]);
        let applied = execute(self, change)?;
        subjects.filter(|_| Kind::OVERTAKING.contains(&kind)).for_each(|it| self.revisions.raise(it, self.position));
        Ok(applied)
    }

    /// Another of its kind may have been the same deed in other words, after which its file or its source came back.
    fn may_pass_its_like(&self, change: &Command, asked_at: Position) -> bool {
        let Command::Input(input::Command::Intake { table, intake }) = change else { return true };
        let has_not_grown = |window| self.input.grew_at(table, window) <= asked_at;
        match *intake {
            Intake::WriteOff { ref windows, .. } if !windows.is_empty() => windows.iter().copied().all(has_not_grown),
            Intake::Withdraw { window, .. }
            | Intake::Dismiss { window, .. }
            | Intake::DismissFiles { window, .. }
            | Intake::DeclareLost { window: Some(window), .. } => has_not_grown(window),
            _ => change.target().is_none_or(|it| self.revisions.of(&it) <= asked_at),
        }
    }

    fn kind_of(&self, change: &Command) -> Kind {
        use input::Command::{CreateTable, Intake as Deed};
        let stands = |id: &str| self.is_running(id) || self.jobs.get(id).is_some_and(|it| it.committed().is_some());
        match change {
            Command::Submit(submission) if stands(&submission.id) => Kind::Affirmation,
            Command::Input(CreateTable { name, .. }) if self.input.table(name).is_some() => Kind::Affirmation,
            Command::Input(Deed { intake, .. }) => match intake {
                Intake::Load { .. } => Kind::Load,
                Intake::VouchForSpan { .. } => Kind::StatedTime,
                Intake::Withdraw { .. } => Kind::Withdrawal,
                Intake::Dismiss { .. } | Intake::DismissFiles { .. } => Kind::Dismissal,
                Intake::DeclareLost { .. } | Intake::GiveUpLoad { .. } | Intake::WriteOff { .. } => Kind::Loss,
                Intake::StartFeeding { .. } => Kind::Start,
                Intake::StopFeeding { .. } => Kind::Stop,
                Intake::Replacement { .. } => Kind::Replacement,
                _ => Kind::Decree,
            },
            _ => Kind::Decree,
        }
    }

    pub(crate) fn check_not_overtaken(&self, seen: Position, change: &Command) -> Result<(), Refusal> {
        let subject = match change {
            Command::AsOf { .. } => return Err(Refusal::Invalid("a change can have only one condition".into())),
            _ if self.kind_of(change) == Kind::Affirmation => None,
            // It was meant for an earlier table of this name.
            Command::Input(input::Command::Intake { table, .. } | input::Command::SetRetention { table, .. })
                if self.input.table_id(table) > Some(seen) =>
            {
                return Err(Refusal::Overtaken);
            }
            // It names no file, and must not keep one that came after the operator had looked.
            Command::Input(input::Command::Intake {
                table,
                intake: Intake::Dismiss { window, keep_rows: true, .. },
            }) if self.input.window(table, *window).changed_at > seen => return Err(Refusal::Overtaken),
            // It was said of an earlier loss.
            Command::Restore(_)
                if self.rules().has(Rule::ConfirmedTables) && input::was_recovered_between(seen, self.position) =>
            {
                return Err(Refusal::Overtaken);
            }
            Command::Input(input::Command::Age { .. }) => Some(Subject::Retention),
            Command::Input(command) => command.subject().map(Subject::Input),
            Command::Schedules(ScheduleChange::Backfill { name, .. }) => Some(Subject::Backfills(name.clone())),
            Command::Schedules(ScheduleChange::Set { name, .. } | ScheduleChange::Remove { name, .. }) => {
                Some(Subject::Schedule(name.clone()))
            }
            Command::Cancel { job, .. } => self.is_running(job).then(|| Subject::Cancellation(job.clone())),
            _ => None,
        };
        if subject.is_some_and(|it| self.revisions.of(&it) > seen) { Err(Refusal::Overtaken) } else { Ok(()) }
    }
}
