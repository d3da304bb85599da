use xorcast_model::{Grid, SegmentId};

use super::*;
use crate::cutoff::Findings;
use crate::due::Orders;
use crate::test_log::*;

/// Segment 1 is poor, and its files but the first are slow to read.
fn orders(Log(state): &Log, now_unix_ms: i64) -> Orders {
    let (grid, findings) = (Grid::uniform(2, 1), Findings { poor: [SegmentId(1)].into(), ..Findings::default() });
    let verdicts = &Verdicts { reach: Reach::new(grid.clone().into(), [].into(), findings, 1), ..Verdicts::default() };
    let (files, _) = state.with_files(|it| it.input().listed_files(LOAD, nth(1)));
    let first = files.iter().filter(|it| it.0.segment == SegmentId(1)).map(|it| it.0.added_at).min();
    let portions = files.into_iter().map(|(file, _)| Portion {
        table: LOAD.into(),
        access: if file.segment == SegmentId(1) && Some(file.added_at) > first { Access::Slow } else { Access::Sound },
        part: Part::Files(file.segment, [file].into()),
        has_rows: true,
        has_unlisted: false,
    });
    let changed_at = state.input().window(LOAD, nth(1)).changed_at;
    verdicts.remembered((LOAD.into(), nth(1), None), changed_at, || portions.collect());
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
    assert!(matches!(orders(&log, 1_960_000).commands[..], [xorcast_catalog::Command::Cancel { .. }]));
}
