//! Which schedules with a lookback or a longer window have rounds: those whose rows the boxes can keep beside all others.

use xorcast_catalog::{Position, RankedSchedule, State, Totals};
use xorcast_model::Window;

use crate::Scheduler;
use crate::basis::Basis;

/// The leader looks at each of them ten times a second.
const WINDOWS_MAX: u32 = 128;
/// It lists them all for each round.
const FILES_PER_BOX_MAX: u64 = 128;
/// Of what a box keeps for all schedules. The last window's rows stay too, and some segments have more than the mean.
const ROOM_ONE_IN: u64 = 4;
/// The last files must not cost a window the rounds that it has had.
const KEPT_TIMES_ROOM: u64 = 2;

/// What the job of a window would read of its range now.
pub(crate) struct Stock {
    pub changed_at: Position,
    pub bytes: u64,
    /// Until its own time has files, the air belongs to the last window's jobs.
    pub wants_rounds: bool,
    pub is_kept: bool,
}

/// `None` if it has no range, or one that rounds cannot serve.
pub(crate) fn stock(scheduler: &Scheduler, basis: Basis<'_>, of: &RankedSchedule, window: Window) -> Option<Stock> {
    let (Basis::Log(lead), RankedSchedule { schedule, reach, .. }) = (basis, of) else { return None };
    let windows = reach.lookback_s.saturating_add(schedule.window_s) / reach.step_s.unwrap_or(schedule.window_s).max(1);
    let may_stand = reach.results.is_empty() && reach.lookahead_s.unwrap_or(0) == 0 && windows <= WINDOWS_MAX;
    let range = of.range(window).filter(|_| may_stand)?;
    let (mut changed_at, mut all, mut has_own) = (0, Totals::default(), false);
    lead.state(|state: &State| {
        changed_at = state.last_change(&schedule.tables, window).0;
        for table in &schedule.tables {
            for read in state.windows_read(table, &[window].into(), Some(&range)) {
                let own = state.input().window(table, read);
                changed_at = changed_at.max(own.changed_at);
                (all.files, all.bytes) = (all.files + own.stored.files, all.bytes + own.stored.bytes);
                has_own |= read >= window && own.stored.files > 0;
            }
        }
    });
    let (boxes, room) = (scheduler.link.grid().members.len() as u64, scheduler.worker.kept_bytes_max() / ROOM_ONE_IN);
    let fits = |times: u64| all.files / boxes / times <= FILES_PER_BOX_MAX && all.bytes / boxes / times <= room;
    Some(Stock { changed_at, bytes: all.bytes, wants_rounds: has_own && fits(1), is_kept: fits(KEPT_TIMES_ROOM) })
}
