//! How the second rules guessed at the mended copy of a refused file. Their entries must replay as they did.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;
use crate::mending::{named, refusal, sound};

fn after(commands: impl IntoIterator<Item = Command>) -> State {
    after_under(Rules::Second, commands)
}

fn after_refusal(rows: &[(Window, u64)]) -> State {
    after(refusal(1, rows))
}

#[test]
fn a_later_file_passes_for_the_mended_copy_only_if_it_fits_in_every_window_and_its_name_means_that() {
    let refused = after_refusal(&[(nth(0), 890), (WINDOW, 10)]);
    let dismissed = |files: &[Command]| {
        let mut state = refused.clone();
        apply(&mut state, files.to_vec());
        state.apply(dismiss()).is_ok().then(|| rows(&state))
    };
    let whole = [(nth(0), 890), (WINDOW, 12)];
    assert_eq!(dismissed(&[sound("data.csv", 2, &whole)]), Some(vec![890, 12]));
    assert_eq!(dismissed(&[sound("data.csv", 2, &whole[1..])]), None);
    assert_eq!(dismissed(&[sound("data.csv", 2, &[(nth(0), 890), (WINDOW, 20)])]), None);
    assert_eq!(dismissed(&[sound("data-north.csv", 2, &whole)]), None);
    assert_eq!(dismissed(&[sound("data-3-mended.csv", 2, &whole)]), None);
    assert_eq!(dismissed(&[sound("data-uncorrected.csv", 2, &whole)]), None);
    let usual = sound("data.csv", 3, &[(NEXT, 9)]);
    assert_eq!(dismissed(&[usual.clone(), sound("data.csv", 2, &whole)]), None);
    assert_eq!(dismissed(&[usual, sound("data-mended.csv", 2, &whole)]), Some(vec![890, 12, 9]));
}

#[test]
fn an_operator_decides_on_a_namesake_from_another_collector_or_one_that_was_taken_first() {
    let mut state = after_refusal(&[(WINDOW, 10)]);
    let others = Delivery { source: Source::new(BOX, "south"), ..named("data.csv", 2, &[(WINDOW, 12)]) };
    state.apply(intake(Intake::Deliver(others))).unwrap();
    assert!(state.apply(dismiss()).is_err(), "another collector's");

    let mut state = after([sound("data-mended.csv", 2, &[(WINDOW, 12)])]);
    apply(&mut state, refusal(1, &[(WINDOW, 10)]));
    assert!(state.apply(dismiss()).is_err(), "taken first");
}

#[test]
fn one_mended_copy_does_not_stand_for_several_refused_files() {
    let mut state = after_refusal(&[(WINDOW, 10)]);
    apply(&mut state, refusal(2, &[(WINDOW, 10)]).into_iter().chain([sound("data-mended.csv", 3, &[(WINDOW, 12)])]));
    assert!(state.apply(dismiss()).is_err());
}

#[test]
fn rows_that_were_kept_wait_again_for_a_copy_that_is_refused_too() {
    let mut state = after_refusal(&[(WINDOW, 10)]);
    state.apply(dismiss()).unwrap();
    apply(&mut state, refusal(2, &[(WINDOW, 11)]));
    assert!(state.apply(dismiss()).is_err());
}

#[test]
fn rows_that_were_kept_wait_again_for_a_file_that_may_repeat_them_and_for_no_other() {
    let (mut state, by) = (after_refusal(&[(WINDOW, 100)]), Stamp::default());
    let keep = intake(Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by });
    assert_eq!(lacks_after(&mut state, dismiss()), "");
    for (name, id, rows) in [("unrelated.csv", 2, 99), ("data.csv", 3, 102)] {
        apply(&mut state, [sound(name, id, &[(WINDOW, rows)]), receipt(WINDOW, &[id])]);
        assert!(lacks(&state).starts_with("n000 refused"), "{name}");
        assert_eq!(lacks_after(&mut state, keep.clone()), "");
    }
    apply(&mut state, [sound("data.csv", 4, &[(WINDOW, 1), (NEXT, 100)]), receipt(NEXT, &[4])]);
    assert_eq!(lacks(&state), "");
}

#[test]
fn the_listed_rows_of_a_refused_file_do_not_count_beside_its_mended_copy() {
    let rejection = Rejection { name: "1.csv".into(), reason: "line 3".into(), windows: [WINDOW].into() };
    let reject = intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), sha256: sha256(1), rejection });
    let mut state = after([spool(1, &[WINDOW]), spool(2, &[WINDOW]), reject, receipt(WINDOW, &[1, 2])]);
    assert!(lacks(&state).starts_with("n000 refused"));
    assert!(state.apply(dismiss()).unwrap_err().to_string().contains("still count"));
    let (mut kept, by) = (state.clone(), Stamp::default());
    let keep = intake(Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by });
    assert_eq!((lacks_after(&mut kept, keep), rows(&kept)), (String::new(), vec![10]));
    let mut mended = spooled(Source::SPOOL, 3, &[WINDOW]);
    mended.parts[0].1.name = Label::new("1-mended.csv", sha256(3)).to_string();
    apply(&mut state, [intake(Intake::Deliver(mended)), receipt(WINDOW, &[1, 2, 3])]);
    assert_eq!((lacks_after(&mut state, dismiss()), rows(&state)), (String::new(), vec![10]));
}

#[test]
fn the_good_rows_of_a_file_with_many_strays_count_once_however_it_is_mended() {
    let wild = |id: u64| {
        let rejection =
            Rejection { name: format!("{id}.csv-rows"), reason: "no time".into(), windows: [WINDOW].into() };
        let listing = Delivery { is_complete: false, set_aside_rows: 2, ..spooled(Source::SPOOL, id, &[WINDOW]) };
        let source = Source::new(BOX, Source::SPOOL);
        [intake(Intake::Deliver(listing)), intake(Intake::Reject { source, sha256: sha256(id), rejection })]
    };
    let mended = |name: &str, rows| {
        let mut mended = spooled(Source::SPOOL, 9, &[WINDOW]);
        (mended.parts[0].1.name, mended.parts[0].1.rows) = (Label::new(name, sha256(9)).to_string(), rows);
        [intake(Intake::Deliver(mended)), receipt(WINDOW, &[9])]
    };
    let start = [spool(3, &[WINDOW]), receipt(WINDOW, &[1, 2, 3])];
    let refused = after(start.into_iter().chain(wild(1)).chain(wild(2)));
    let dismissed = |mut state: State, commands: &[Command]| {
        apply(&mut state, commands.to_vec());
        assert!(lacks(&state).starts_with("n000 refused"));
        state.apply(dismiss()).map_err(|refusal| refusal.to_string())?;
        assert_eq!(lacks(&state), "");
        Ok::<_, String>(rows(&state)[0])
    };
    assert_eq!(dismissed(refused.clone(), &[]), Ok(15));
    assert_eq!(dismissed(refused.clone(), &mended("other.csv", 2)), Ok(17));
    assert_eq!(dismissed(refused.clone(), &mended("1-mended.csv", 7)), Ok(17));
    assert!(dismissed(refused.clone(), &mended("other.csv", 7)).unwrap_err().contains("still count"));

    let mut too_early = refused;
    too_early.apply(dismiss()).unwrap();
    assert_eq!(dismissed(too_early, &mended("1.csv", 7)), Ok(17));

    let busy = after(wild(1).into_iter().chain([spool(3, &[WINDOW]), receipt(WINDOW, &[1, 3])]));
    assert_eq!(dismissed(busy, &mended("1.csv-rows", 2)), Ok(12));
}
