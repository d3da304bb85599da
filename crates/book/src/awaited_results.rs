//! Which results stay past their time, because a roll-up has yet to read them.

use std::ops::Range;

use xorcast_model::Window;

use crate::staleness::Comparison;
use crate::{RankedSchedule, State, schedule_behind};

impl State {
    /// Where the input begins of the first roll-up that reads some of these windows, and will run again.
    pub(crate) fn first_awaited(&self, name: &str, among: Range<Window>) -> Option<Window> {
        let first_of = |of: &RankedSchedule| {
            let windows = of.windows_in(of.jobs_that_read(among.start).start..of.jobs_that_read(among.end).end);
            let mut reads = windows.filter_map(|window| Some((window, of.range(window)?)));
            // Once some of its input has expired, it cannot run again.
            let could_be_whole = |read: &Range<Window>| {
                self.series[name].kept_in(read.clone()).eq([read.clone()])
                    && read.start < among.end
                    && self.has_readings_behind(name, read)
            };
            reads.find(|(window, read)| self.awaits_a_job(of, *window) && could_be_whole(read)).map(|it| it.1.start)
        };
        self.readers(name).filter_map(|(reader, _)| first_of(&self.schedules[reader])).min()
    }

    fn awaits_a_job(&self, of: &RankedSchedule, window: Window) -> bool {
        self.result(&of.name, window).map_or(window >= of.schedule.from, |result| {
            let found = Comparison::new(self).filed(&result);
            (found.is_provisional && !found.lacks_only_earlier_time) || found.since.is_outdated
        })
    }

    /// Without any, nothing can change any more. So a roll-up that never gets better holds results no longer than readings last.
    pub(crate) fn has_readings_behind(&self, name: &str, windows: &Range<Window>) -> bool {
        let mut readings = self.tables_read_through(name).into_iter().filter(|it| schedule_behind(it).is_none());
        readings.any(|table| self.input.kept_windows(table, windows.clone()).next().is_some())
    }
}
