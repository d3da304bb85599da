//! Each part watches its own boxes and segments, and adds what it has seen to the board.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use xorcast_model::SegmentId;
use xorcast_net::Airtime;

use super::engine::Worked;
use super::timeline::Step;
use super::{Trial, await_news, news};
use crate::storm::until;

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

impl Trial<'_> {
    pub async fn watch_leaders(&self) {
        let world = self.world;
        let catalogs = world.disks.keys().filter_map(|&it| Some((it, world.process(it)?.node.catalog)));
        let catalogs = Vec::from_iter(catalogs.map(|(node, it)| (node, it.leader(), it)));
        loop {
            for (node, _, catalog) in catalogs.iter().filter(|(node, leader, _)| *leader.borrow() == Some(*node)) {
                let Some(lead) = catalog.lead().now_or_never() else { continue };
                self.board().leaders.entry(lead.term()).or_insert_with(|| {
                    self.note(format_args!("{node} leads"));
                    self.step(Step::Elected);
                    news(world, (*node, catalog.status().voters))
                });
                if self.leader() == Some(*node) {
                    self.note_jobs(lead.state(|state| state.running_jobs().map(|it| it.id.clone()).collect()));
                }
            }
            let leader = self.leader();
            self.readings.tally.lock().traffic.leader =
                leader.zip(leader.and_then(|it| world.scenario.grid.segment_of(it)));
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn note_jobs(&self, running: BTreeSet<String>) {
        let board = &mut *self.board();
        for id in board.running_jobs.difference(&running) {
            self.note(format_args!("{id} has ended"));
            self.step(Step::Ended);
        }
        for id in running.difference(&board.running_jobs) {
            self.note(format_args!("{id} is pinned"));
            self.step(Step::Pinned);
            board.counts.job_ids.extend((self.world.unix_ms() >= self.close_unix_ms - 1_000).then(|| id.clone()));
        }
        board.running_jobs = running;
    }

    fn air(&self) -> BTreeMap<SegmentId, Airtime> {
        let segments = self.world.scenario.grid.segments().into_iter().filter(|&it| self.part.has(it));
        segments.map(|it| (it, self.world.network.traffic(it).by_class)).collect()
    }

    fn cpu(&self) -> Vec<Duration> {
        self.world.processors.values().map(|it| it.used()).collect()
    }

    pub async fn count(&self) {
        let (world, tally) = (self.world, &self.readings.tally);
        // The window before has until the first files of this one.
        until(world, self.close_unix_ms - i64::from((self.job.files - 1) * self.job.file_gap) * 1000 - 1).await;
        let (air_at_start, cpu_at_start) = (self.air(), self.cpu());
        tally.lock().traffic.begin_window();
        tally.lock().bytes = Worked::default();

        until(world, self.close_unix_ms).await;
        let (air_at_close, cpu_at_close) = (self.air(), self.cpu());
        tally.lock().timeline.begin();

        await_news(world, self.part, |board| board.end.clone()).await;
        let (air, cpu) = (self.air(), self.cpu());
        let (counts, tally) = (&mut self.board().counts, tally.lock());
        let figures = &mut counts.figures;
        for (segment, now) in air {
            let in_window = now.since(&air_at_start[&segment]);
            figures.shuffled_bytes += in_window.coded + in_window.plain;
            figures.queue_drops += world.network.traffic(segment).queue_drops;
            counts.air.insert(segment, now.since(&air_at_close[&segment]));
        }
        counts.starved.clone_from(&self.plan.starved);
        for (((now, at_close), at_start), &node) in
            cpu.into_iter().zip(cpu_at_close).zip(cpu_at_start).zip(world.processors.keys())
        {
            *counts.cpu.entry(world.scenario.grid.segment_of(node)).or_default() += now - at_close;
            figures.cpu_before_close += at_close - at_start;
            figures.cpu_after_close += now - at_close;
            figures.busiest_cpu = figures.busiest_cpu.max(now - at_close);
        }
        figures.input_bytes += tally.bytes.parsed;
        figures.bytes_reduced_again += tally.bytes.reduced_again;
        figures.timeline.add(&tally.timeline);
        counts.traffic.add(&tally.traffic);
    }
}
