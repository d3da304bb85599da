//! What a forced recovery takes back from a history that it gave up.

use xorcast_input::*;

use crate::commands::*;

fn recovered(state: &State) -> State {
    State { position: 1 << POSITION_BITS, ..state.clone() }
}

/// Applies a command in the history that is lost, and hands its caution in.
fn recall(state: &mut State, lost: &mut State, command: Command) {
    lost.apply(command.clone()).unwrap();
    let now = state.advance();
    state.input.recall(lost.unsealed().unwrap().caution_after(&command).unwrap(), now);
}

fn lose(state: &mut State, job: Option<&Pin>) {
    let now = state.advance();
    state.input.lose(TABLE, &[WINDOW].into(), job.map(|it| it.reading.position), now);
}

#[test]
fn a_lost_window_needs_its_files_named_again_in_a_later_window_too() {
    let mut state = recovered(&after([spool(1, &[WINDOW, NEXT]), receipt(WINDOW, &[1]), receipt(NEXT, &[1])]));
    lose(&mut state, None);
    assert!(by_hand(&state).is_expired);
    apply(&mut state, [dismiss(), spool(2, &[WINDOW])]);
    assert_eq!(
        lacks_after(&mut state.clone(), receipt(WINDOW, &[2])),
        "n000 has delivered a file that no receipt names"
    );
    assert_eq!(lacks_after(&mut state.clone(), receipt(WINDOW, &[1, 2])), "");
    assert_eq!(lacks_after(&mut state, give_up(BOX)), "");
}

#[test]
fn a_query_needs_a_lost_window_of_a_table_that_is_made_again() {
    let mut state = recovered(&State::default());
    lose(&mut state, None);
    state.apply(create(TABLE, false)).unwrap();
    assert_eq!(state.windows_needed(TABLE, nth(0)..nth(4), nth(9)).unwrap().within, [WINDOW].into());
}

#[test]
fn a_file_that_was_stored_by_a_history_that_was_given_up_is_not_listed() {
    let stale = deliver(Delivery { stored_after: 9, ..spooled(Source::SPOOL, 1, &[WINDOW]) });
    assert_eq!(recovered(&after([])).apply(stale), Err(Refusal::Swept));
}

#[test]
fn a_withdrawal_that_is_recalled_takes_out_its_file_and_no_twin() {
    let twin = File { name: "twin.csv".into(), objects: vec![object(9)], ..file(0, 1) };
    for (others, left) in [(vec![], vec![]), (vec![add(twin)], vec!["twin.csv"])] {
        let mut lost = after([add(file(0, 1))].into_iter().chain(others));
        let mut state = recovered(&lost);
        recall(&mut state, &mut lost, withdraw("1.csv"));
        assert_eq!(
            Vec::from_iter(state.unsealed().unwrap().files(TABLE, WINDOW, None, 9).into_iter().map(|it| it.name)),
            left
        );
        assert!(by_hand(&state).is_expired);
    }
}

#[test]
fn a_recalled_withdrawal_keeps_its_file_out_and_reaches_just_the_jobs_that_held_it() {
    for start in [State::default(), after([]), after([spool(1, &[WINDOW, NEXT])])] {
        let (mut state, mut lost) = (recovered(&start), after([spool(1, &[WINDOW, NEXT]), spool(2, &[NEXT])]));
        let holding = pin(&mut lost, NEXT);
        recall(&mut state, &mut lost, withdraw("1.csv"));
        let later = pin(&mut lost, NEXT);
        assert_eq!([holding, later].map(|it| it.since(&state).has_withdrawn_input), [true, false]);
        assert!(state.apply(spool(1, &[WINDOW, NEXT])).is_err() && rows(&state).iter().all(|&it| it == 0));
    }
}

#[test]
fn a_restored_job_is_current_once_its_files_are_back_and_holds_one_that_is_then_withdrawn() {
    let files = [spool(1, &[WINDOW]), spool(2, &[WINDOW])];
    let (mut state, job) = (recovered(&after([])), pin(&mut after(files.clone()), WINDOW));
    lose(&mut state, Some(&job));
    apply(&mut state, files);
    assert_eq!(job.since(&state), SincePin { is_current: true, ..SincePin::default() });
    state.apply(withdraw("2.csv")).unwrap();
    assert_eq!(job.since(&state), SincePin { has_withdrawn_input: true, ..SincePin::default() });
}

#[test]
fn a_source_that_was_announced_or_resumed_pushing_is_owed_even_in_a_table_that_is_made_again() {
    let pushed = |window| receipt_via(OTHER, Source::INGEST, window, &[]);
    let stopped = after([pushed(nth(0)), stop_feeding(OTHER, None)]);
    for word in [start_feeding(OTHER, Source::INGEST), pushed(NEXT)] {
        for start in [&stopped, &State::default()] {
            let mut state = recovered(start);
            recall(&mut state, &mut stopped.clone(), word.clone());
            assert_eq!(lacks_after(&mut state, create(TABLE, false)), "n001/.ingest has sent no receipt");
        }
    }
}

#[test]
fn each_box_is_counted_on_until_it_has_denied_a_folder_again_though_the_table_knew_no_source() {
    let grid = [BOX, OTHER];
    let deny = intake(Intake::RollCall { presumed: [].into(), without: grid.into() });
    for start in [after([]), after([deny.clone()]), State::default()] {
        let mut state = recovered(&start);
        state.input.call_the_roll(&grid.into());
        recall(&mut state, &mut after([]), receipt_via(BOX, Source::INGEST, nth(0), &[]));
        apply(&mut state, [create(TABLE, false)].into_iter().chain(vouched(WINDOW, 1)));
        assert_eq!(lacks(&state), "n000 has sent no receipt; n001 has sent no receipt");
        assert_eq!(state.unheard(TABLE, grid.into_iter()), grid.map(|node| (node, true)));
        assert_eq!(lacks_after(&mut state, deny.clone()), "");
    }
}

#[test]
fn a_withdrawal_reaches_a_restored_job_after_a_second_recovery_too() {
    let job = pin(&mut after([spool(1, &[WINDOW])]), WINDOW);
    let mut lost = recovered(&after([]));
    lose(&mut lost, Some(&job));
    let mut state = State { position: 2 << POSITION_BITS, ..lost.clone() };
    lost.apply(receipt(WINDOW, &[1])).unwrap();
    recall(&mut state, &mut lost, withdraw("1.csv"));
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn a_recalled_withdrawal_reaches_a_job_whose_file_had_been_written_off() {
    let mut lost = after([add(file(0, 1))]);
    let job = pin(&mut lost, WINDOW);
    let (segment, objects) = (file(0, 1).segment, [object(1).id].into());
    apply(
        &mut lost,
        [intake(Intake::WriteOff { segment, windows: [WINDOW].into(), lost: objects, by: Stamp::default() })],
    );
    let mut state = recovered(&lost);
    lost.apply(add(file(0, 1))).unwrap();
    recall(&mut state, &mut lost, withdraw("1.csv"));
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn a_pusher_that_is_known_only_by_a_recalled_withdrawal_is_owed() {
    let mut state = recovered(&after([]));
    recall(&mut state, &mut after([add(file(0, 1))]), withdraw("1.csv"));
    assert!(lacks_after(&mut state, add(file(0, 1))).contains("has sent no receipt"));
}

#[test]
fn a_key_comes_back_with_the_latest_definition_in_any_order_and_only_to_its_own_table() {
    let mut lost = after([]);
    let cautions = ["keyed", "wider"].map(|to| {
        let Table { name, created_at: id, definition: from, .. } = lost.table(TABLE).unwrap();
        let (traits, statement, by) = (Traits { has_key: true, ..PLAIN }, String::new(), Stamp::default());
        let alter = Command::AlterTable { name, id, from, to: to.into(), traits, statement, by };
        lost.apply(alter.clone()).unwrap();
        lost.unsealed().unwrap().caution_after(&alter).unwrap()
    });
    for order in [[0, 1], [1, 0]] {
        let (mut state, mut remade) = (recovered(&after([])), recovered(&after([])));
        remake(&mut remade);
        for (state, index) in [&mut state, &mut remade].into_iter().zip([order; 2]) {
            let now = state.advance();
            index.into_iter().for_each(|it| _ = state.input.recall(cautions[it].clone(), now));
        }
        assert_eq!((state.table(TABLE), remade.table(TABLE).unwrap().has_key), (lost.table(TABLE), false));
    }
}

#[test]
fn a_file_is_the_same_input_only_under_the_same_definition_however_many_alterations_were_lost() {
    let (keyed, file) = (Traits { has_key: true, ..PLAIN }, || reread(spooled(Source::SPOOL, 1, &[WINDOW])));
    let (mut lost, mut jobs) = (after([]), Vec::new());
    let mut state = recovered(&lost);
    for _ in 0..2 {
        alter_to(&mut lost, keyed);
        let mut history = lost.clone();
        history.apply(file()).unwrap();
        jobs.push(pin(&mut history, WINDOW));
    }
    let (caution, now) = (Caution::Altered { table: lost.table(TABLE).unwrap(), at: lost.position }, state.advance());
    state.input.recall(caution, now);
    state.apply(file()).unwrap();
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.since(&state).is_current)), [false, true]);
}

/// The cautions of these commands, which the history that is lost goes on to apply.
fn cautions_of(lost: &mut State, commands: impl IntoIterator<Item = Command>) -> Vec<Caution> {
    let caution = |command: Command| {
        lost.apply(command.clone()).unwrap();
        lost.unsealed().unwrap().caution_after(&command)
    };
    commands.into_iter().filter_map(caution).collect()
}

/// The state for each order in which boxes may hand them in.
fn in_any_order(old: &State, cautions: Vec<Caution>) -> impl Iterator<Item = State> {
    let count = cautions.len();
    itertools::Itertools::permutations(cautions.into_iter(), count).map(|order| {
        let mut state = recovered(old);
        for caution in order {
            let now = state.advance();
            state.input.recall(caution, now);
        }
        state
    })
}

#[test]
fn a_withdrawal_that_was_undone_bars_its_file_no_longer_unless_it_was_made_again() {
    let (old, again) = (after([spool(1, &[WINDOW])]), File { objects: vec![object(9)], ..file(0, 1) });
    let history = [withdraw("1.csv"), add(again), withdraw("1.csv")];
    for (kept, steps) in [(0, 2), (1, 2), (0, 3), (1, 3)] {
        let mut old = old.clone();
        apply(&mut old, history[..kept].to_vec());
        for mut state in in_any_order(&old, cautions_of(&mut old.clone(), history[kept..steps].to_vec())) {
            assert_eq!(state.apply(spool(1, &[WINDOW])).is_ok(), steps == 2, "{kept} of {steps} steps were kept");
        }
    }
}

#[test]
fn an_undoing_holds_though_it_is_handed_in_before_the_new_epoch_begins() {
    let mut state = after([spool(1, &[WINDOW])]);
    let again = File { objects: vec![object(9)], ..file(0, 1) };
    for caution in cautions_of(&mut state.clone(), [withdraw("1.csv"), add(again)]) {
        let now = state.advance();
        state.input.recall(caution, now);
    }
    recovered(&state).apply(spool(1, &[WINDOW])).unwrap();
}

#[test]
fn a_recalled_withdrawal_voids_a_result_whose_pushed_file_had_expired() {
    let mut old = after(vouched(WINDOW, 1));
    let job = pin(&mut old, WINDOW);
    apply(&mut old, [expire(1 << 40), expire(1 << 41)]);
    let cautions = cautions_of(&mut old.clone(), [add(file(0, 1)), withdraw("1.csv")]);
    assert!(in_any_order(&old, cautions).all(|state| job.since(&state).has_withdrawn_input));
}

#[test]
fn a_recalled_withdrawal_of_a_load_starts_no_debt() {
    let old = after([receipt(NEXT, &[])]);
    let load = Intake::Load { files: vec![spooled("@load", 1, &[WINDOW])], by: Stamp::default() };
    let cautions = cautions_of(&mut old.clone(), [intake(load), withdraw("1.csv")]);
    assert!(in_any_order(&old, cautions).all(|state| state.wholeness(TABLE, NEXT, true).is_whole()));
}

#[test]
fn a_recovery_takes_back_a_longer_retention_and_never_a_shorter_one() {
    let set = |seconds| Command::SetRetention { table: TABLE.into(), retention_s: Some(seconds), by: Stamp::default() };
    let old = after([set(5_000)]);
    let cautions = cautions_of(&mut old.clone(), [set(2_000), set(9_000)]);
    assert!(in_any_order(&old, cautions).all(|state| state.table(TABLE).unwrap().retention_s == Some(9_000)));
}

/// A box has listed the stream's rows from before the first window until after the second.
fn streamed(via: xorcast_model::NodeId, hold: Hold, through_unix_ms: i64) -> Command {
    let mut spans = Spans::default();
    spans.add((0, through_unix_ms.max(0)), 0);
    let patience = xorcast_model::Patience { lateness_s: Some(30), silence_s: 60 };
    let (run, marks, has_lost_rows, now_unix_ms, lead_ms, census) = Default::default();
    let word = Word {
        patience,
        hold,
        run,
        marks,
        spans,
        through_unix_ms,
        has_lost_rows,
        now_unix_ms,
        lead_ms,
        census,
        skips: None,
    };
    intake(Intake::Stream { source: Source::named("@north"), via, word, seen: Position::MAX })
}

fn are_whole(state: &State) -> [bool; 2] {
    [WINDOW, NEXT].map(|window| state.wholeness(TABLE, window, true).is_whole())
}

#[test]
fn after_a_recovery_a_stream_vouches_only_for_later_windows_and_once_every_box_has_spoken() {
    let begin = streamed(BOX, Hold::Writes, i64::MIN);
    for old in [after([]), after([begin.clone()])] {
        let (mut state, grid) = (recovered(&old), [BOX, OTHER].into());
        state.input.distrust_streams(1_000_000, &grid);
        state.input.call_the_roll(&grid);
        recall(&mut state, &mut after([]), begin.clone());
        let denial = intake(Intake::RollCall { presumed: grid.clone(), without: grid });
        apply(&mut state, [denial, streamed(BOX, Hold::Writes, 3_000_000)]);
        assert_eq!(are_whole(&state), [false, false]);
        apply(&mut state, [streamed(OTHER, Hold::Nothing { seen: Position::MAX }, i64::MIN)]);
        assert_eq!(are_whole(&state), [false, true]);
    }
}

#[test]
fn after_a_restore_a_stream_vouches_only_for_later_windows_even_if_its_table_is_made_again() {
    let mut state = State::default();
    let now = state.advance();
    state.input.transplant(&Transplant::default(), &[].into(), 1_000_000, now);
    apply(&mut state, [create(TABLE, false), streamed(BOX, Hold::Writes, 3_000_000)]);
    assert_eq!(are_whole(&state), [false, true]);
}

#[test]
fn after_a_restore_a_stream_vouches_only_for_later_windows_even_if_the_backup_does_not_know_it() {
    for mut state in [after([]), after([streamed(BOX, Hold::Writes, 1_000)])] {
        let now = state.advance();
        state.input.transplant(&Transplant::default(), &[].into(), 1_000_000, now);
        apply(&mut state, [streamed(BOX, Hold::Writes, 3_000_000)]);
        assert_eq!(are_whole(&state), [false, true]);
    }
}

#[test]
fn a_table_without_a_key_gets_its_last_definition_back_too() {
    let old = after([]);
    let Table { name, created_at: id, definition: from, .. } = old.table(TABLE).unwrap();
    let (to, statement, by) = ("with another null".to_owned(), String::new(), Stamp::default());
    let alter = Command::AlterTable { name, id, from, to: to.clone(), traits: PLAIN, statement, by };
    let table = in_any_order(&old, cautions_of(&mut old.clone(), [alter])).next().unwrap().table(TABLE).unwrap();
    assert_eq!((table.definition, table.has_key), (to, false));
}

#[test]
fn a_table_that_a_recovery_lost_without_a_trace_counts_on_every_box() {
    let (mut state, grid) = (recovered(&State::default()), [BOX, OTHER].into());
    state.input.distrust_streams(0, &grid);
    state.input.call_the_roll(&grid);
    apply(&mut state, [create(TABLE, false), receipt(WINDOW, &[])]);
    assert!(!are_whole(&state)[0]);
    apply(&mut state, [intake(Intake::RollCall { presumed: [OTHER].into(), without: [OTHER].into() })]);
    assert!(are_whole(&state)[0]);
}

#[test]
fn after_a_restore_a_stream_that_writes_ahead_is_distrusted_as_far() {
    let (mut state, mut ahead) = (after([]), streamed(BOX, Hold::Writes, 3_000_000));
    let Command::Intake { intake: Intake::Stream { word, .. }, .. } = &mut ahead else { unreachable!() };
    word.lead_ms = 900_000;
    let now = state.advance();
    state.input.transplant(&Transplant::default(), &[].into(), 500_000, now);
    apply(&mut state, [ahead]);
    assert_eq!(are_whole(&state), [false, true]);
}

#[test]
fn streams_get_receipts_again_once_a_clock_that_was_fast_at_a_restore_is_called_right() {
    for mut state in [State::default(), after([streamed(BOX, Hold::Writes, 1_000)])] {
        let now = state.advance();
        state.input.transplant(&Transplant::default(), &[].into(), 1 << 40, now);
        state.input.end_amnesia_by(1_000_000);
        apply(&mut state, [create(TABLE, false), streamed(BOX, Hold::Writes, 3_000_000)]);
        assert_eq!(are_whole(&state), [false, true]);
    }
}

#[test]
fn a_file_that_was_dismissed_in_a_lost_history_is_in_doubt_when_it_comes_again() {
    let rejection = Rejection { name: "1.csv".into(), reason: "no".into(), windows: [WINDOW].into(), unpacked: None };
    let reject = intake(Intake::Reject { source: Source::new(BOX, "."), via: BOX, sha256: sha256(1), rejection });
    let (mut state, mut lost) = (recovered(&after([])), after([reject, spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2])]));
    let files = lost.unsealed().unwrap().dismissal(TABLE, WINDOW, &Choice::default()).unwrap();
    let dismissal = Intake::DismissFiles { window: WINDOW, files, calls_refilled: true, by: Stamp::default() };
    recall(&mut state, &mut lost, intake(dismissal));
    apply(&mut state, [spool(1, &[WINDOW]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2])]);
    assert!(lacks(&state).contains("was dismissed"), "{}", lacks(&state));
}

#[test]
fn once_a_history_is_lost_a_file_can_be_withdrawn_by_its_whole_digest_before_it_comes() {
    let (mut state, digest) = (after([spool(2, &[WINDOW]), spool(3, &[NEXT])]), |id| sha256(id).to_string().repeat(2));
    assert!(state.apply(withdraw(&digest(1))).is_err(), "the log has forgotten nothing");
    state.input.distrust_streams(0, &Default::default());
    let mut with_another_source = state.clone();
    apply(&mut with_another_source, [deliver(spooled_on(OTHER, "@south", 4, &[WINDOW]))]);
    for unclear in ["1.csv", &digest(1)[..12], &digest(3), &digest(4)] {
        assert!(with_another_source.apply(withdraw(unclear)).unwrap_err().to_string().contains("has no file"));
    }
    let plan = state.unsealed().unwrap().withdrawal(TABLE, &Whom::Box(BOX), WINDOW, digest(1));
    assert_eq!(plan.unwrap().unwrap().file.sha256, sha256(1));
    let mut once_more = recovered(&state);
    recall(&mut once_more, &mut state, withdraw(&digest(1)));
    assert_eq!(
        once_more.apply(deliver(Delivery { stored_after: once_more.position, ..spooled(".", 1, &[WINDOW]) })),
        Err(Refusal::Withdrawn)
    );
    assert_eq!(state.apply(withdraw(&digest(1))), Ok(Applied::Unchanged));
    assert_eq!(state.apply(spool(1, &[WINDOW])), Err(Refusal::Withdrawn));
    assert_eq!((lacks_after(&mut state, receipt(WINDOW, &[1, 2])), rows(&state)), (String::new(), vec![5, 5]));
    assert!(lacks_after(&mut state, deliver(spooled_on(OTHER, ".", 1, &[WINDOW]))).contains("was withdrawn"));
}

/// So the book has the table's spools wait for an operator.
#[test]
fn a_recovery_takes_back_an_alteration_and_not_how_earlier_files_were_read() {
    let (mut state, mut lost) = (recovered(&after([])), after([spool(1, &[WINDOW])]));
    let Table { name, created_at: id, definition: from, .. } = lost.table(TABLE).unwrap();
    let alter = Command::AlterTable {
        name,
        id,
        from,
        to: "local time".into(),
        statement: String::new(),
        traits: PLAIN,
        by: Stamp::default(),
    };
    recall(&mut state, &mut lost, alter);
    let moved = |it: &mut State| it.apply(deliver(Delivery { stored_after: it.position, ..spooled(".", 1, &[NEXT]) }));
    assert!(matches!(moved(&mut lost), Err(Refusal::ReadBefore(_))) && moved(&mut state).is_ok());
}

#[test]
fn a_job_is_current_though_the_log_has_lost_a_file_that_it_left_out() {
    let kept = after([spool(1, &[WINDOW]), spool(2, &[WINDOW])]);
    let mut lost = kept.clone();
    apply(&mut lost, [spool(3, &[WINDOW])]);
    let listed = lost.unsealed().unwrap().listed_files(TABLE, WINDOW).into_iter().map(|it| it.0);
    let files = listed.filter(|it| !it.name.starts_with('1')).collect();
    let (windows, left_out) = ([WINDOW].into(), LeftOut { segments: &[].into(), files: Some(&files) });
    let reading = lost.read(TABLE, &windows, left_out, lost.position + 1).unwrap();
    let mut state = recovered(&kept);
    state.input.note_lost_pin(TABLE, &windows, reading.position);
    assert!(state.since_pin(TABLE, &reading, &windows, left_out).is_current);
}

#[test]
fn a_withdrawal_can_be_repeated_after_a_restore_without_input() {
    let mut state = after([spool(1, &[WINDOW]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2])]);
    let (job, now) = (pin(&mut state, WINDOW), state.advance());
    state.input.shed_readings(None, now);
    state.input.transplant(&Transplant::default(), &[BOX].into(), 0, now);
    let again = withdraw(&sha256(2).to_string().repeat(2));
    assert_eq!([state.apply(again.clone()), state.apply(again)], [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
    assert!(job.since(&state).has_withdrawn_input);
}
