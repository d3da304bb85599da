//! A window's breakdown, for people.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use itertools::Itertools;
use xorcast_net::Class;

use super::steps::{ACKNOWLEDGED, REDUCED};
use super::{Breakdown, Phase, Segment, SegmentUse, WORK};
use crate::bench::figures::Spread;

const LAST_SEGMENTS_SHOWN: usize = 2;
const BUSIEST_THREADS_SHOWN: usize = 3;
/// Of a core.
const THREAD_SHARE_MIN: f64 = 0.0005;

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.write_phases(f)?;
        self.write_resources(f)?;
        self.write_air(f)?;
        [ACKNOWLEDGED, REDUCED].into_iter().try_for_each(|step| self.write_last(f, step))?;
        let stolen = |it: &SegmentUse| format!("{}: {}", it.machine.0, percent(it.cores.stolen / it.cores.all));
        write!(f, "  Stolen time, by each machine's first segment: {}", self.machines().map(stolen).join(", "))
    }
}

impl Breakdown {
    fn air_s(&self, bytes: u64) -> f64 {
        bytes as f64 * 8.0 / self.bits_per_second as f64
    }

    /// The median segment's.
    fn usual(&self, figure: impl Fn(&SegmentUse) -> f64) -> f64 {
        Spread::of(self.segments.iter().map(|it| figure(&it.used)).collect()).median
    }

    fn write_phases(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "  {:<46}{:>8}{:>8}{:>8}{:>10}", "Seconds from the close", "half", "90%", "last", "segments")?;
        for Phase { name, half_s, most_s, last_s, count } in &self.phases {
            match count {
                1 => writeln!(f, "    {name:<44}{last_s:>24.2}")?,
                _ => writeln!(f, "    {name:<44}{half_s:>8.2}{most_s:>8.2}{last_s:>8.2}{count:>10}")?,
            }
        }
        Ok(())
    }

    fn write_resources(&self, f: &mut Formatter) -> fmt::Result {
        let (all, span_s) = (|| self.segments.iter().map(|it| &it.used), self.most_done_s);
        let box_s = all().map(|it| it.boxes).sum::<usize>() as f64 * span_s;
        let mut threads = BTreeMap::new();
        all().flat_map(|it| &it.threads).for_each(|(name, time)| time.add_to(&mut threads, name, 1.0 / box_s));
        let idle = Spread::of(self.machines().map(|it| it.early_cores.idle / it.early_cores.all).collect()).median;
        writeln!(
            f,
            "  Until 90% have reduced, at {span_s:.2} s: a usual machine is idle {}, a usual segment sends {}, a mean box is on disk {}",
            percent(idle),
            percent(self.usual(|it| self.air_s(it.early_air_bytes)) / span_s),
            percent(all().map(|it| it.on_disk_s).sum::<f64>() / box_s),
        )?;
        let computing = percent(threads.values().map(|it| it.computing).sum());
        let mut shown = (threads.iter().filter(|(_, it)| it.computing >= THREAD_SHARE_MIN))
            .sorted_by(|a, b| b.1.computing.total_cmp(&a.1.computing))
            .map(|(name, it)| format!("{name} {} ({})", percent(it.computing), percent(it.waiting_for_core)));
        writeln!(f, "    It computes for {computing} of a core (and waits for one): {}", shown.join(", "))?;
        let mut busiest = (all().filter_map(|it| it.busiest_thread.as_ref()))
            .sorted_by(|a, b| b.2.computing.total_cmp(&a.2.computing))
            .take(BUSIEST_THREADS_SHOWN)
            .map(|(node, name, it)| format!("{node} {name} {:.2} s ({:.2})", it.computing, it.waiting_for_core));
        writeln!(f, "    The busiest threads: {}", busiest.join(", "))
    }

    fn write_air(&self, f: &mut Formatter) -> fmt::Result {
        let classes = Class::ALL.map(|class| format!("{:>8}", class.name())).concat();
        writeln!(f, "  {:<30}{classes}{:>8}", "Seconds of air to the result", "all")?;
        let mut row = |name: String, bytes: &dyn Fn(Option<Class>) -> f64| {
            let columns = Class::ALL.map(Some).into_iter().chain([None]);
            let cells = columns.map(|class| format!("{:>8.2}", self.air_s(bytes(class) as u64))).join("");
            writeln!(f, "    {name:<28}{cells}")
        };
        let of =
            |it: &SegmentUse, class: Option<Class>| class.map_or(it.airtime.total(), |class| it.airtime[class]) as f64;
        row("a usual segment".into(), &|class| self.usual(|it| of(it, class)))?;
        if let Some(Segment { used, .. }) = self.segments.iter().max_by_key(|it| it.used.airtime.total()) {
            row(format!("the busiest, segment {}", used.segment.0), &|class| of(used, class))?;
        }
        let (limit_s, times, work) = (self.limit_s, self.result_s / self.limit_s, WORK.map(Class::name).join(" + "));
        writeln!(f, "  The result took {times:.1} times the limit, {limit_s:.2} s: {work} on the busiest sound segment")
    }

    fn write_last(&self, f: &mut Formatter, step: &str) -> fmt::Result {
        let timed = self.segments.iter().filter_map(|it| Some((it, *it.steps.0.get(step)?)));
        let last = timed.sorted_by(|a, b| b.1.total_cmp(&a.1)).take(LAST_SEGMENTS_SHOWN);
        for (Segment { used, burdens, .. }, at_s) in last {
            let times = |figure: fn(&SegmentUse) -> f64| figure(used) / self.usual(figure);
            writeln!(
                f,
                "  Last, {step}: segment {} at {at_s:.2} s, with {:.1} times the usual air and {:.1} the CPU, {} stolen{}",
                used.segment.0,
                times(|it| it.airtime.total() as f64),
                times(SegmentUse::computing_s),
                percent(used.cores.stolen / used.cores.all),
                burdens.iter().map(|it| format!(", {it}")).join(""),
            )?;
        }
        Ok(())
    }
}

fn percent(share: f64) -> String {
    format!("{:.1$}%", share * 100.0, usize::from(share < 0.1))
}
