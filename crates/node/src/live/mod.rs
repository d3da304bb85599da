//! The API's side of live results. The `live` crate keeps what they need, and `schedule` makes them.

mod chain;
mod chain_run;
mod sheet;
mod sql;
pub(crate) mod unconfirmed;

use std::io::Read;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Label, NamedFile, RankedSchedule, Source};
use xorcast_live::{Figures, NoFigures, Question};
use xorcast_model::engine::OutputFormat;

pub(crate) use self::chain::{Chains, Made, Rows};
use crate::{Error, ErrorKind, Node, OutputFile, Result, api};

const PIECE_BYTES: u64 = 64 << 10;
const CHAIN_LOOK_INTERVAL: Duration = Duration::from_millis(500);

impl From<NoFigures> for Error {
    fn from(error: NoFigures) -> Self {
        let kind = match error {
            NoFigures::NoSchedule(_) => ErrorKind::NotFound,
            NoFigures::Invalid(_) => ErrorKind::Invalid,
            NoFigures::NotNow(_) => ErrorKind::NotNow,
            NoFigures::NoCoordinator => ErrorKind::Unavailable,
        };
        Self::new(kind, error)
    }
}

impl Node {
    /// The newest figures that this box can reach, as CSV.
    pub async fn live_result(&self, query: &api::LiveQuery) -> Result<(xorcast_live::Label, OutputFile)> {
        let window = query.window.as_ref().map(|window| window.parse()).transpose().map_err(Error::invalid)?;
        let question = Question { schedule: query.schedule.clone(), window };
        let (after, wait) = (query.after.clone(), Duration::from_millis(query.wait_ms));
        let briefing = self.live.briefing();
        let figures = match briefing.wide_schedules.iter().find(|it| it.name == query.schedule) {
            Some(of) => match self.live_obstacle(of, &briefing.all_schedules()) {
                // Clients take this to mean that they must wait for the log.
                Some(reason) => return Err(Error::new(ErrorKind::NotFound, reason)),
                None => self.chained_figures(question, after, wait).await?,
            },
            None => self.live.figures(question, after, wait).await?,
        };
        let mut reader = figures.reader()?;
        let next_piece = move || {
            let mut piece = Vec::new();
            let read = reader.by_ref().take(PIECE_BYTES).read_to_end(&mut piece);
            read.map(|bytes| (bytes > 0).then(|| Bytes::from(piece))).map_err(Error::from).transpose()
        };
        let pieces = stream::iter(std::iter::from_fn(next_piece)).boxed();
        let (format, bytes, since_pin) = (OutputFormat::Csv, figures.label.bytes, Default::default());
        Ok((figures.label, OutputFile { format, is_provisional: true, since_pin, bytes, pieces }))
    }

    async fn chained_figures(&self, question: Question, after: Option<String>, wait: Duration) -> Result<Figures> {
        let (deadline, name) = (Instant::now() + wait, &question.schedule);
        loop {
            let reason = match self.made_live(name, question.window).await {
                Ok(made) if Some(&made.figures.label.id) != after.as_ref() => return Ok(made.figures.clone()),
                Ok(_) => format!("schedule {name:?} has no newer live result yet"),
                Err(NoFigures::NotNow(reason)) => reason,
                Err(error) => return Err(error.into()),
            };
            if Instant::now() >= deadline {
                return Err(NoFigures::NotNow(reason).into());
            }
            sleep(CHAIN_LOOK_INTERVAL).await;
        }
    }

    /// As far as this box has been briefed.
    pub(crate) fn live_obstacle(&self, of: &RankedSchedule, all: &[RankedSchedule]) -> Option<String> {
        xorcast_live::obstacle(of, all, &self.live.briefing().history)
    }

    pub async fn live_input(&self, id: String) -> Result<api::LiveInput> {
        let (grid, mut files) = (self.link.grid(), Vec::new());
        for (table, named) in self.live.input_of(&id).await? {
            files.extend(named.into_iter().map(|NamedFile { source, sha256, name, node, segment, rows }| {
                api::LiveFile {
                    table: table.clone(),
                    source: Source::describe(&grid.name(source.node.unwrap_or(node)), &source.name),
                    name: Label::bare(&name),
                    sha256: sha256.to_string(),
                    node: grid.name(node),
                    segment: segment.0,
                    rows,
                }
            }));
        }
        Ok(api::LiveInput { id, files })
    }

    pub fn live_schedules(&self) -> Vec<api::LiveSchedule> {
        let view = |RankedSchedule { name, schedule, .. }: &RankedSchedule| api::LiveSchedule {
            name: name.clone(),
            window_s: schedule.window_s,
            key_column: schedule.coverage.as_ref().map(|it| it.key.clone()),
            count_column: schedule.coverage.as_ref().map(|it| it.count.clone()),
        };
        let all = self.live.briefing().all_schedules();
        all.iter().filter(|it| self.live_obstacle(it, &all).is_none()).map(view).collect()
    }
}

pub(crate) async fn keep_history(node: Node) {
    let node = &node.in_background();
    let fetch = async |table, id| {
        let page = node.fetch_page(table, id).await;
        page.inspect_err(|error| tracing::debug!(?id, %error, "cannot fetch a page of the history")).ok()
    };
    node.live.keep_history(fetch).await;
}
