//! One thing that happens to a stream, in each test.

mod definitions;
mod disks;
mod hand_over;
mod live;
mod waiting;

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_model::writes::WriteFormat;
use xorcast_model::{Grid, NodeId, Window};
use xorcast_node::stream::{Ack, Error, Request};
use xorcast_node::{Node, api};
use xorcast_toy::{Row, timed_file};

use super::{TABLE, WHO, rows_of};
use crate::engine::STREAM;
use crate::nemesis::{Fault, Images, inflict, relieve};
use crate::storm::insist;
use crate::world::World;
use crate::{Scenario, simulate};

/// Times count from here, an hour before the grid starts. No window closes during a test.
const FIRST_UNIX_S: i64 = 1_800_000_000 - 3_600;
const WINDOW_S: i64 = 900;
const SOURCE: &str = "@north";
const HOLDER: NodeId = NodeId(3);
const OTHER: NodeId = NodeId(1);

struct Story<'a>(&'a World<'a>);

fn play(story: impl AsyncFnOnce(&Story<'_>)) {
    play_on(Grid::uniform(1, 7), "", story);
}

/// A box takes writes though it hears no other.
fn play_alone(story: impl AsyncFnOnce(&Story<'_>)) {
    play_on(Grid::uniform(1, 7), " lone 1", story);
}

fn play_on(grid: Grid, options: &str, story: impl AsyncFnOnce(&Story<'_>)) {
    let (outcome, panic) = simulate(&Scenario { grid, ..super::scenario(0) }, async |world| {
        Story(world).create(options).await;
        story(&Story(world)).await;
    });
    assert_eq!(panic.or(outcome.violation), None);
}

async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

impl Story<'_> {
    fn node(&self, id: NodeId) -> Node {
        self.0.process(id).unwrap().node
    }

    async fn ask<T>(&self, request: impl AsyncFn(&Node) -> xorcast_node::Result<T>) -> T {
        tokio::time::timeout(Duration::from_secs(120), insist(self.0, NodeId(0), request)).await.unwrap()
    }

    async fn create(&self, options: &str) {
        self.ask(async |it| it.create_table(WHO, format!("{TABLE} {WINDOW_S}{STREAM}0{options}")).await).await;
    }

    async fn make_table_anew(&self) {
        self.ask(async |it| it.drop_table(WHO, api::DropTable { table: TABLE.into(), created_at: None }).await).await;
        self.create("").await;
    }

    async fn declare_lost(&self, window: Option<String>) {
        let request = || api::DeclareLost {
            table: TABLE.into(),
            node: None,
            source: Some(SOURCE.into()),
            window: window.clone(),
            file: None,
        };
        self.ask(async |it| it.declare_lost(WHO, request()).await).await;
    }

    /// Two meters have a row at each of these times, which is also its value.
    async fn try_write(&self, id: NodeId, ack: Ack, seconds: impl IntoIterator<Item = i64>) -> Result<(), Error> {
        let rows = seconds.into_iter().flat_map(|it| [0, 1].map(|meter| ((meter, it as u64), Some(FIRST_UNIX_S + it))));
        let request = Request { source: SOURCE.into(), ack, body: timed_file(&Vec::from_iter(rows)).into() };
        self.node(id).streams().write(TABLE, WriteFormat::File, request).await.map(drop)
    }

    async fn write(&self, id: NodeId, ack: Ack, seconds: impl IntoIterator<Item = i64>) {
        self.try_write(id, ack, seconds).await.unwrap();
    }

    /// The log then has the first 10 s, and only the holder has the next 3. That is too short for a gap.
    async fn hold_rows(&self) {
        self.write(HOLDER, Ack::Box, 0..10).await;
        wait(2).await;
        self.write(HOLDER, Ack::Box, 10..13).await;
    }

    fn strike(&self, fault: Fault, victims: &[NodeId]) {
        inflict(self.0, fault, victims, false, &Images::new());
    }

    async fn relieve(&self, fault: Fault, victims: &[NodeId]) {
        relieve(self.0, fault, victims).await;
        wait(20).await;
    }

    /// A window's rows, and whether they are final.
    async fn read(&self, index: i64) -> (BTreeSet<Row>, bool) {
        let windows = vec![Window { start_unix_s: FIRST_UNIX_S + index * WINDOW_S }.to_string()];
        let (job_id, sql) = (self.0.unix_ms().to_string(), format!("sort {TABLE}"));
        let request = api::Submit { job_id: job_id.clone(), sql, windows, provisional: true, ..Default::default() };
        self.ask(async |it| it.submit(WHO, request.clone()).await).await;
        loop {
            let job = self.ask(async |it| it.job(&job_id, Duration::from_secs(1)).await).await;
            if job.state != api::JobState::Running {
                return (rows_of(self.0, &job).await, !job.provisional);
            }
        }
    }

    /// For how many seconds the first window has rows, and whether it is final.
    async fn first_window(&self) -> (usize, bool) {
        let (rows, is_final) = self.read(0).await;
        (rows.len() / 2, is_final)
    }
}
