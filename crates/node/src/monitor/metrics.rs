//! Prometheus's text format. A scrape sends nothing over the link, so only the leader reports on jobs and slots.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_catalog::{JobFilter, Role, State, Table};
use xorcast_net::Class;

use super::{Slot, SlotState, slots};
use crate::{Node, Result, api};

#[derive(Default)]
struct Page(String);

impl Page {
    /// A name that ends in `_total` is a counter's. `samples` are the values of `label`, each with its number.
    fn family<L: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (L, f64)>,
    ) {
        let labelled = |(value, number): (L, f64)| {
            (Vec::from_iter((!label.is_empty()).then(|| (label, value.to_string()))), number)
        };
        self.labelled(name, help, samples.into_iter().map(labelled));
    }

    fn labelled<'a>(&mut self, name: &str, help: &str, samples: impl Iterator<Item = (Vec<(&'a str, String)>, f64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.0 += &format!("# HELP xorcast_{name} {help}\n# TYPE xorcast_{name} {kind}\n");
        for (labels, number) in samples {
            let escaped = |value: &str| value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            let labels = Vec::from_iter(labels.iter().map(|(label, value)| format!("{label}=\"{}\"", escaped(value))));
            let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
            self.0 += &format!("xorcast_{name}{labels} {number}\n");
        }
    }

    fn single(&mut self, name: &str, help: &str, number: u64) {
        self.family(name, help, "", [("", number as f64)]);
    }
}

impl Node {
    pub async fn metrics(&self) -> Result<String> {
        let mut page = Page::default();
        self.write_own(&mut page)?;
        self.own_warnings().await.inspect(|it| write_warnings(&mut page, &it.warnings));
        let (Some(lead), now_unix_ms) = (self.leadership(), (self.clock)()) else { return Ok(page.0) };
        self.write_grid(&mut page);
        self.write_copies(&mut page);
        let finish = move |state: &State| {
            write_jobs(&mut page, state);
            write_gaps(&mut page, state, now_unix_ms);
            write_slots(&mut page, &slots::recent(state, now_unix_ms));
            page.0
        };
        Ok(lead.for_queries().study(finish).await)
    }

    fn write_own(&self, page: &mut Page) -> Result<()> {
        let (own, link, memory) = (self.diagnosis()?, self.link.counters(), self.scratch.budget());
        page.family("build_info", "The program's version.", "version", [(&own.version, 1.0)]);
        page.single("has_leader", "Whether this box knows a leader.", own.leader.is_some().into());
        page.single("is_leader", "Whether this box leads.", (self.catalog.status().role == Role::Leader).into());
        let adrift_s = self.live.adrift_for().unwrap_or_default().as_secs();
        page.single("adrift_seconds", "How long this box has done without the log, or 0.", adrift_s);
        page.single("dark_segments", "Segments of which this box hears no box.", self.dark_segments().len() as u64);
        let sent = Class::ALL.map(|class| (class.name(), link.sent[class] as f64));
        page.family("sent_bytes_total", "Airtime that this box has used, with framing.", "class", sent);
        let causes =
            [("late", link.late), ("repeated", link.repeated), ("damaged", link.damaged), ("forged", link.forged)];
        page.family(
            "dropped_frames_total",
            "Frames received and dropped.",
            "cause",
            causes.map(|(cause, n)| (cause, n as f64)),
        );
        let is_deaf = own.multicast_is_failing;
        page.single("multicast_failing", "Whether some boxes of this segment miss multicast.", is_deaf.into());
        page.single("losing_packets", "Whether this box misses many roll calls.", own.loses_packets.into());
        page.single(
            "disk_failing",
            "Whether the log or packs cannot be written to this disk.",
            own.disk_is_failing.into(),
        );
        page.single(
            "spools_failing",
            "Spool folders whose files cannot be delivered now.",
            own.spool_errors.len() as u64,
        );
        page.single("disk_size_bytes", "The size of the data folder's file system.", own.disk_bytes);
        page.single("disk_free_bytes", "Its free space.", own.disk_free_bytes);
        let stored = self.vault.packs().iter().map(|pack| pack.bytes).sum();
        page.single("stored_bytes", "Input and results that this box keeps.", stored);
        page.family("heap_bytes", "Memory that is allocated now.", "", heap_bytes().map(|bytes| ("", bytes.into())));
        page.single("job_memory_bytes", "Memory that jobs hold.", memory.used_bytes() as u64);
        let ages = self.live.ages().into_iter().map(|(schedule, age)| (schedule, age.as_secs_f64()));
        page.family("live_age_seconds", "The age of the newest live result that this box makes.", "schedule", ages);
        page.single("job_memory_limit_bytes", "What they may hold before they spill.", memory.limit_bytes() as u64);
        Ok(())
    }

    fn write_copies(&self, page: &mut Page) {
        let report = self.copies.latest();
        let is_well = report.as_ref().is_some_and(|it| !it.is_outdated && it.redundancy.exposed == 0);
        page.single("copies_confirmed", "Whether every object is known to have all its copies.", is_well.into());
        let Some(found) = report.map(|it| it.redundancy) else { return };
        page.single("objects", "Stored pieces of input and output.", found.objects);
        page.single("objects_exposed", "Those that are short of copies.", found.exposed);
        page.single("objects_unreadable", "Those that cannot be read until boxes come back.", found.unreadable);
        page.single("objects_lost", "Those that cannot be read even then.", found.lost);
        page.single(
            "objects_unspread",
            "Those that should outlast a segment, and would not.",
            found.unspread.values().sum(),
        );
        page.family("copies_margin", "Further faults that every object survives.", "", [("", found.margin.into())]);
    }

    fn write_grid(&self, page: &mut Page) {
        let status = self.status();
        let (mut all, mut down) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
        for member in &status.boxes {
            *all.entry(member.segment).or_default() += 1.0;
            *down.entry(member.segment).or_default() += f64::from(!member.is_up);
        }
        page.family("boxes", "Boxes in the grid.", "segment", all);
        page.family("boxes_down", "Boxes that the leader does not hear from.", "segment", down);
        page.single("faults_max", "The faulty boxes that the cluster survives.", status.faults_max.into());
    }
}

/// Unlike resident memory, it leaves out what the allocator keeps for later. It wraps at 4 GiB.
#[allow(unsafe_code)]
fn heap_bytes() -> Option<u32> {
    #[cfg(target_env = "gnu")]
    {
        // SAFETY: this takes no pointers, and glibc locks its own heaps.
        let heap = unsafe { nix::libc::mallinfo() };
        Some(heap.uordblks.wrapping_add(heap.hblkhd).cast_unsigned())
    }
    #[cfg(not(target_env = "gnu"))]
    None
}

fn write_warnings(page: &mut Page, api::Warnings { firing, alerts, receivers, .. }: &api::Warnings) {
    let firing =
        firing.iter().filter_map(|it| Some((vec![("schedule", it.schedule.clone()), ("key", it.key.clone()?)], 1.0)));
    page.labelled("warning", "One for each key that is firing.", firing);
    let stale = alerts.iter().map(|it| (&it.schedule, it.stale.into()));
    page.family("alert_stale", "Whether the alert's newest result is too old to rely on.", "schedule", stale);
    let unknown = alerts.iter().map(|it| (&it.schedule, it.unknown_count as f64));
    page.family("alert_unknown_keys", "Keys that neither fire nor are known to be clear.", "schedule", unknown);
    let failing = receivers.iter().map(|it| (&it.name, it.error.is_some().into()));
    page.family("receiver_failing", "Whether warnings cannot be sent there.", "receiver", failing);
}

fn write_gaps(page: &mut Page, state: &State, now_unix_ms: i64) {
    let count = |table: Table| {
        let feeds = state.feeds(&table.name, crate::feeds::due_before(now_unix_ms, table.window_s));
        let owing = feeds.iter().filter(|it| it.shortfalls.iter().any(|(at, lack)| !it.is_before_its_time(*at, lack)));
        (table.name, BTreeSet::from_iter(owing.map(|feed| feed.via)).len() as f64)
    };
    let help = "Boxes that owe a receipt or a file for a closed window, which keeps it provisional.";
    page.family("boxes_with_gaps", help, "table", state.input().tables().into_iter().map(count));
}

fn write_jobs(page: &mut Page, state: &State) {
    page.single("jobs_running", "Jobs that run or wait their turn.", state.running_jobs().count() as u64);
    let newest = state.jobs(&JobFilter { only_committed: true, ..JobFilter::default() }, None, 1).pop();
    let Some(xorcast_catalog::JobState::Committed(committed)) = newest.map(|job| job.state) else { return };
    let stats = committed.stats;
    page.family("last_job_seconds", "The newest committed job's time.", "phase", stats.seconds);
    let bytes = stats.bytes.into_iter().map(|(kind, bytes)| (kind, bytes as f64));
    page.family("last_job_bytes", "Its payload.", "kind", bytes);
    let moved = stats.counts.get("tasks_moved").copied().unwrap_or(0);
    page.single("last_job_tasks_moved", "Its tasks that were taken from slow or dead boxes.", moved);
}

fn write_slots(page: &mut Page, slots: &[Slot]) {
    let mut schedules = BTreeMap::<_, Vec<_>>::new();
    slots.iter().for_each(|slot| schedules.entry(&slot.schedule).or_default().push(slot));
    let mut family = |name, help, number: fn(&[&Slot]) -> Option<f64>| {
        let samples = schedules.iter().filter_map(|(name, slots)| Some((name, number(slots)?)));
        page.family(name, help, "schedule", samples);
    };
    fn newest_result<'a>(slots: &[&'a Slot]) -> Option<&'a Slot> {
        slots.iter().copied().find(|slot| slot.has_result())
    }
    family("slot_seconds", "The length of a slot.", |slots| Some(slots[0].slot_s.into()));
    let help =
        "How long the windows after the newest result, or a slot that has just been missed, have gone without one.";
    family("slot_overdue_seconds", help, |slots| {
        let waiting = slots.iter().take_while(|slot| !slot.has_result());
        // It stays for the whole of the next slot, or the next result would hide it from the next scrape.
        let missed = slots.get(1).filter(|slot| slot.is_missed());
        Some(waiting.chain(missed).map(|slot| slot.elapsed_s).fold(0.0, f64::max))
    });
    family("result_seconds", "From the close to the first result, for the newest window that has one.", |slots| {
        Some(newest_result(slots)?.elapsed_s)
    });
    family("result_provisional", "Whether that window's result is still provisional.", |slots| {
        Some((newest_result(slots)?.state == SlotState::Provisional).into())
    });
}
