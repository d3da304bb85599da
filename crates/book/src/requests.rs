//! A box may be paused with a request in hand. Its client then repeats the request through another box, and goes on to
//! other changes, which the first copy must not undo when it lands.
//!
//! So each thing that an operator can change has a revision number: the position of its last change. A request says which
//! position it saw. Only a client that still waits can tell that its request is no stale copy, so it is told to ask again.

use minicbor::{Decode, Encode};
use xorcast_input::{self as input, Intake, Position, Rule};
use xorcast_model::Digest;

use crate::stored::{List, Map};
use crate::{Command, Refusal, ScheduleChange, State};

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
    pub(crate) fn check_not_overtaken(&self, seen: Position, change: &Command) -> Result<(), Refusal> {
        let subject = match change {
            Command::AsOf { .. } => return Err(Refusal::Invalid("a change can have only one condition".into())),
            // It changes nothing, or is refused for its definition.
            Command::Input(input::Command::CreateTable { name, .. }) if self.input.table(name).is_some() => None,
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
