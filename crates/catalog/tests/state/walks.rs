//! Random runs of all that collectors and operators can do with a few files. A panic here would stop every voter.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

const WALKS: u64 = 500;
const STEPS: u64 = 40;
/// Each file has five rows in each of these.
const WINDOWS: [Window; 2] = [WINDOW, NEXT];

/// One collector, which moves to the next box when its own has left.
struct Walk {
    random: StdRng,
    state: State,
    node: NodeId,
    story: Vec<String>,
}

impl Walk {
    fn stored(&self, mut delivery: Delivery, is_late: bool) -> Delivery {
        delivery.source.node = self.node;
        for (index, (_, file)) in (0..).zip(&mut delivery.parts) {
            let id = 10 * self.state.position();
            let stored = if is_late { object(id).excerpt(index, 1, 9) } else { object(id + u64::from(index)) };
            (file.node, file.objects) = (self.node, vec![stored]);
        }
        delivery
    }

    fn next_command(&mut self) -> Command {
        let (id, window) = (self.random.random_range(1..3), WINDOWS[self.random.random_range(0..2)]);
        let (node, is_late) = (NodeId(self.random.random_range(0..=self.node.0)), self.random.random());
        let (source, by) = (Source::new(self.node, Source::SPOOL), Stamp::default());
        let whole = self.stored(spooled(Source::SPOOL, id, &WINDOWS), is_late);
        let pushed = delivery(Source::INGEST, vec![(WINDOWS[id as usize - 1], File { rows: 10, ..file(0, id) })]);
        let rejection = Rejection { name: format!("{id}.csv"), reason: "line 3".into(), windows: [window].into() };
        intake(match self.random.random_range(0..19) {
            0..=2 => Intake::Deliver(whole),
            3 => Intake::Deliver(Delivery { parts: whole.parts[1..].to_vec(), is_complete: false, ..whole }),
            4 => Intake::Deliver(Delivery { set_aside_rows: 2, is_complete: false, ..whole }),
            5 | 6 => Intake::Deliver(self.stored(pushed, false)),
            7 => Intake::Reread(whole),
            8 => Intake::Reject { source, sha256: sha256(id), rejection },
            9 => return receipt_of(source, window, &[id]),
            10 => Intake::Withdraw { node, window, file: sha256(id).to_string(), by },
            11 if is_late => Intake::Dismiss { window, by },
            11 => Intake::KeepRefusedRows { window, by },
            12 => Intake::DeclareLost { node, source: None, window: Some(window), before: NEXT, by },
            13 => Intake::StopFeeding { node, source: None, by },
            14 => {
                self.node.0 += 1;
                return Command::Departed((0..self.node.0).map(NodeId).collect());
            }
            15 | 16 => return expire([0, 2_000_000, 3_000_000, 4_000_000][self.random.random_range(0..4)]),
            17 => {
                let Table { definition: from, created_at, .. } = self.state.table(TABLE).unwrap();
                let change = TableChange::Alter { to: format!("{from}+"), from, statement: String::new() };
                return Command::ChangeTable { name: TABLE.into(), created_at, change, by };
            }
            _ => return receipt_of(Source::new(self.node, Source::INGEST), window, &[id]),
        })
    }

    fn check(&self) {
        let mut rows_by_file = BTreeMap::<_, u64>::new();
        for WindowSummary { window, totals, .. } in self.state.windows(TABLE, None, 9) {
            let files = self.state.files(TABLE, window, None, 99);
            assert_eq!(totals.rows, files.iter().map(|it| it.rows).sum::<u64>(), "{:#?}", self.story);
            files.iter().for_each(|it| *rows_by_file.entry(it.content).or_default() += it.rows);
        }
        assert!(rows_by_file.values().all(|&rows| rows <= 10), "a file counts twice: {:#?}", self.story);
        _ = (lacks(&self.state), self.state.feeds(TABLE, nth(3)));
    }
}

#[test]
fn no_run_of_entries_panics_counts_a_file_twice_or_leaves_an_object_behind() {
    for seed in 0..WALKS {
        let mut walk = Walk { random: StdRng::seed_from_u64(seed), state: after([]), node: BOX, story: Vec::new() };
        for _ in 0..STEPS {
            let command = walk.next_command();
            walk.story.push(summary(&command));
            if walk.state.apply(command).is_err() {
                walk.story.push("(refused)".into());
            }
            walk.check();
        }
        apply(&mut walk.state, [expire(1 << 40), expire(1 << 41)]);
        assert_eq!(walk.state.object_count(), 0, "{:#?}", walk.story);
    }
}

fn summary(command: &Command) -> String {
    match command {
        Command::Intake { intake: Intake::Deliver(it), .. } => {
            let (parts, name) = (it.parts.len(), &it.parts[0].1.name);
            format!("{} delivers {parts} parts of {name}, complete: {}", it.source, it.is_complete)
        }
        other => format!("{other:?}").chars().take(150).collect(),
    }
}
