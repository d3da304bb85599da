//! Which file an operator means, and that it stays out.

use xorcast_catalog::*;

use crate::commands::*;
use crate::receipts::*;

fn spool_as(name: &str, id: u64) -> Command {
    let mut delivery = spooled(Source::SPOOL, id, &[WINDOW]);
    delivery.parts[0].1.name = Label::new(name, sha256(id)).to_string();
    intake(Intake::Deliver(delivery))
}

fn reject_as(name: &str) -> Command {
    let name = Label::new(name, sha256(1)).to_string();
    let rejection = Rejection { name, reason: "line 3".into(), windows: [WINDOW].into() };
    intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), sha256: sha256(1), rejection })
}

#[test]
fn a_file_that_came_under_two_names_is_withdrawn_by_either() {
    let twice = [
        [spool_as("1.csv", 1), spool_as("again.csv", 1)],
        [add(file(0, 1)), spool_as("again.csv", 1)],
        [spool_as("again.csv", 1), add(file(0, 1))],
        [reject_as("1.csv"), reject_as("again.csv")],
    ];
    for commands in twice {
        for names in [["1.csv", "again.csv"], ["again.csv", "1.csv"]] {
            let mut state = after(commands.clone());
            assert_eq!(names.map(|it| state.apply(withdraw(it))), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
            assert_eq!((rows(&state), state.apply(spool(1, &[WINDOW]))), (vec![0], Err(Refusal::Withdrawn)));
        }
    }
}

#[test]
fn a_second_name_takes_out_no_other_file() {
    let mut state = after([spool_as("1.csv", 1), spool_as("again.csv", 1), spool_as("again.csv", 2)]);
    assert!(state.apply(withdraw("again.csv")).unwrap_err().to_string().contains("several files"));

    let mut state = after([spool_as("1.csv", 1), withdraw("1.csv"), spool_as("mended.csv", 2), spool_as("1.csv", 2)]);
    assert!(state.apply(withdraw("1.csv")).unwrap_err().to_string().contains("was withdrawn before"));
}

#[test]
fn a_file_that_0_4_0_withdrew_before_it_came_stays_out_and_one_that_was_declared_lost_counts() {
    let by = Stamp::default();
    let lost = intake(Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by });
    let cases = [
        (vec![withdraw("1.csv")], "renamed.csv"),
        (vec![withdraw(&sha256(1).to_string()), lost.clone()], "renamed.csv"),
        (vec![withdraw("1.csv"), lost], "1.csv"),
    ];
    for (words, name) in cases {
        for upgrades in [&[Rules::LATEST][..], &[Rules::Second, Rules::LATEST]] {
            let mut state = after_under(Rules::First, [receipt(WINDOW, &[1, 2])].into_iter().chain(words.clone()));
            apply(&mut state, upgrades.iter().map(|&it| Command::Recovery(RecoveryChange::Rules(it))));
            assert_eq!(state.apply(spool_as(name, 1)), Err(Refusal::Withdrawn), "{words:?}");
            assert_eq!((lacks_after(&mut state, spool(2, &[WINDOW])), rows(&state)), (String::new(), vec![5]));
        }
    }
}
