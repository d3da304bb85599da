use xorcast_catalog::{Command, Intake, Source, input};
use xorcast_model::{Cell, Design, Grid, NodeId, Object, ObjectId, Placement, SegmentId};

use super::*;
use crate::cutoff::Findings;
use crate::due::Orders;
use crate::test_log::*;

/// Segment 1 is poor, and its files but the first are slow to read.
fn orders(log: &Log, now_unix_ms: i64) -> Orders {
    orders_if(log, now_unix_ms, false)
}

fn orders_if(Log(state): &Log, now_unix_ms: i64, is_manifest_slow: bool) -> Orders {
    let (grid, findings) = (Grid::uniform(2, 1), Findings { poor: [SegmentId(1)].into(), ..Findings::default() });
    let verdicts = &Verdicts { reach: Reach::new(grid.clone().into(), [].into(), findings, 1), ..Verdicts::default() };
    let (ListedFiles { files, earlier, .. }, _) =
        state.with_files(|it| it.input().listed_files_unless(LOAD, nth(1), |_, _| false));
    let first = files.iter().filter(|it| it.0.segment == SegmentId(1)).map(|it| it.0.added_at).min();
    let portions = files.into_iter().map(|(file, _)| Portion {
        table: LOAD.into(),
        access: if file.segment == SegmentId(1) && Some(file.added_at) > first { Access::Slow } else { Access::Sound },
        has_unlisted: is_manifest_slow && file.segment == SegmentId(1) && Some(file.added_at) > first,
        part: Part::Files(file.segment, [file].into()),
        has_rows: true,
        earlier: earlier.clone().into(),
    });
    let changed_at = state.input().window(LOAD, nth(1)).changed_at;
    verdicts.remembered((LOAD.into(), nth(1), None), changed_at, || (portions.collect(), Vec::new()));
    let (down, arrivals, pages) = &Default::default();
    Outlook { state, grid: &grid, down, arrivals, pages, faults_max: 1, verdicts, now_unix_ms }.orders()
}

#[test]
fn files_that_a_revision_would_leave_out_are_no_reason_for_one() {
    let mut log = Log::new(1, &[1]);
    log.set("s", &[LOAD], 1, 900, 0);
    for (node, id) in [(0, 10), (1, 11), (1, 12)] {
        log.push_from(node, LOAD, 1, id);
    }
    let first = log.0.apply(orders(&log, 1_850_000).commands.remove(0)).unwrap().into_job().unwrap();
    assert!(is_partial(&first));
    log.commit(first.id);
    log.push_from(1, LOAD, 1, 13);
    let Orders { mut commands, behind } = orders(&log, 1_860_000);
    assert_eq!((commands.len(), behind.len()), (1, 1), "only the job that reads all is due");
    log.apply(commands.remove(0));
    assert!(orders(&log, 1_960_000).commands.is_empty(), "it may take its time");
    log.push_from(0, LOAD, 1, 14);
    assert!(matches!(orders(&log, 1_960_000).commands[..], [Command::Cancel { .. }]));
}

#[test]
fn a_job_that_leaves_out_single_files_makes_way_if_their_segments_manifest_is_slow() {
    let mut log = Log::new(1, &[1]);
    log.set("s", &[LOAD], 1, 900, 0);
    for (node, id) in [(0, 10), (1, 11), (1, 12)] {
        log.push_from(node, LOAD, 1, id);
    }
    log.apply(orders(&log, 1_850_000).commands.remove(0));
    let cancellations = |is_manifest_slow| orders_if(&log, 1_851_000, is_manifest_slow).commands.len();
    assert_eq!([false, true].map(cancellations), [0, 1]);
}

/// One file of a source that may come through any box. Its copy there takes the place of the other box's.
fn storing(node: u16) -> Command {
    let Command::Input(input::Command::Intake { table, intake: Intake::Deliver(mut it) }) = pushing(node, LOAD, 1, 12)
    else {
        unreachable!()
    };
    let cell = Cell { members: vec![NodeId(node)], design: Design::Subsets { r: 1 } };
    let placement = Placement { cell, first_slot: 0, k: 1, shards: 1, keepers: Vec::new() };
    let (id, digest) = (ObjectId(node.into()), it.sha256);
    it.parts[0].1.objects = vec![Object { id, digest, chunks: 1, bytes: 1, placement, excerpt: None }];
    (it.source, it.replaces) = (Source::named("@a"), [ObjectId((1 - node).into())].into());
    input::Command::Intake { table, intake: Intake::Deliver(it) }.into()
}

#[test]
fn no_revision_leaves_out_a_file_of_a_final_result_though_that_was_stored_again_elsewhere() {
    let mut log = Log::new(1, &[1]);
    log.set("s", &[LOAD], 1, 900, 0);
    log.push_from(1, LOAD, 1, 11);
    log.apply(storing(0));
    for whom in [input::Whom::Box(NodeId(1)), input::Whom::Source(Source::named("@a"))] {
        let intake = Intake::DeclareLost { whom, window: Some(nth(1)), before: nth(2), by: Default::default() };
        log.apply(input::Command::Intake { table: LOAD.into(), intake });
    }
    log.catch_up(1_850_000);
    assert!(log.is_final("s", 1));
    log.apply(storing(1));
    (13..16).for_each(|id| log.push_from(0, LOAD, 1, id));
    let revision = log.0.apply(orders(&log, 1_960_000).commands.remove(0)).unwrap().into_job().unwrap();
    assert!(!is_partial(&revision));
}
