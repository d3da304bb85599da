//! Copies in an archive folder inside a spool.

use xorcast_catalog::*;

use crate::commands::*;

#[test]
fn a_folder_beside_an_announced_collector_may_be_an_archive() {
    let announce = Intake::StartFeeding { source: Source::new(BOX, "north"), by: Stamp::default() };
    let deliver = |source, id, rows| {
        let mut delivery = spooled(source, id, &[WINDOW]);
        delivery.parts[0].1.rows = rows;
        intake(Intake::Deliver(delivery))
    };
    let mut state = after([intake(announce), deliver("north", 1, 5), deliver("archive", 2, 10)]);
    let stop = Intake::StopFeeding { node: BOX, source: Some("archive".into()), by: Stamp::default() };
    assert!(state.apply(intake(stop)).unwrap_err().to_string().contains("may be an archive"));
}
