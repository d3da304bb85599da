//! What boxes tell each other about streams. It only speeds things up: a box that misses it holds a window back.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use minicbor::{Decode, Encode};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xorcast_catalog::input::{self, Hold, Marks, Word};
use xorcast_catalog::{Intake, Refusal, TableId};
use xorcast_ingest::{Error, Result};
use xorcast_model::{NodeId, cbor};
use xorcast_net::{Class, Service};

use crate::front::Past;
use crate::stream::{Event, Stream};
use crate::tables::LEASE;
use crate::{Shared, Streams};

const NEWS: Service = Service(120);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);
const WRITES_WAIT: Duration = Duration::from_millis(input::Stream::WRITES_WAIT_MS as u64);

#[derive(Encode, Decode)]
#[cbor(flat)]
enum News {
    #[n(0)]
    Passed {
        #[n(0)]
        table: String,
        #[n(1)]
        source: String,
        #[n(2)]
        unix_ms: i64,
    },
    /// Its definition or its sources have.
    #[n(1)]
    Changed {
        #[n(0)]
        table: String,
        #[n(1)]
        dropped: Option<TableId>,
    },
}

pub(crate) fn serve(shared: &Arc<Shared>) {
    let own = Arc::downgrade(shared);
    shared.ingester.link.serve(NEWS, move |_, request| {
        let news = own.upgrade().zip(cbor::decode(&request).ok());
        async move {
            let Some((shared, news)) = news else { return cbor::encode(&false) };
            cbor::encode(&hear(&shared, news).await.is_some())
        }
    });
}

async fn hear(shared: &Arc<Shared>, news: News) -> Option<()> {
    match news {
        News::Passed { table, source, unix_ms } => {
            let known = shared.tables.get(&table).await.ok()?;
            // That starts the stream, if the box has forgotten it.
            shared.send(known, &source, Event::Wake).ok()?;
            let stream = shared.streams.lock().get(&(table, source))?.upgrade()?;
            stream.passed_elsewhere.send_modify(|it| *it = unix_ms.max(*it));
        }
        News::Changed { table, dropped } => {
            shared.tables.end_leases();
            shared.unread_columns.lock().remove(&table);
            for stream in shared.all_streams().into_iter().filter(|it| it.table == table) {
                dropped.into_iter().for_each(|id| _ = stream.events.send(Event::Dropped(id)));
                stream.is_unsure.send_replace(dropped.is_none());
                stream.excused_unix_ms.store(i64::MAX, Ordering::Relaxed);
            }
            // In case it is cut off next.
            if shared.tables.cached(&table).is_some() {
                _ = shared.tables.refresh(&table).await;
            }
        }
    }
    Some(())
}

impl Streams {
    /// Returns once no box that can reach the log goes by what it knew of the table before.
    pub async fn tell_of_change(&self, table: &str, dropped: Option<TableId>) {
        let (link, news) = (&self.0.ingester.link, cbor::encode(&News::Changed { table: table.to_owned(), dropped }));
        let (grid, leases_end) = (link.grid(), Instant::now() + LEASE);
        let answers =
            link.multicall(&Vec::from_iter(grid.nodes().filter(|&id| link.is_up(id))), NEWS, Class::Control, news);
        let heard = answers.filter(|(_, answer)| std::future::ready(answer.is_ok()));
        if heard.take_until(sleep_until(leases_end)).count().await < grid.members.len() {
            sleep_until(leases_end).await;
        }
    }
}

impl Stream {
    /// A box that the source has left does not see it pass the close.
    pub async fn tell_laggards(&self) -> Infallible {
        let (link, mut changes) = (&self.shared.ingester.link, self.lagging.subscribe());
        loop {
            let ((mut boxes, unix_ms), mut delay) = (changes.borrow_and_update().clone(), ANSWER_WAIT_MAX);
            boxes.retain(|&id| id != link.id() && unix_ms > i64::MIN);
            let news =
                cbor::encode(&News::Passed { table: self.table.clone(), source: self.source.name.clone(), unix_ms });
            while !boxes.is_empty() && changes.has_changed().is_ok_and(|has_changed| !has_changed) {
                let up = Vec::from_iter(boxes.iter().copied().filter(|&id| link.is_up(id)));
                let answers = link.multicall(&up, NEWS, Class::Control, news.clone());
                let has_heard = |answer: std::result::Result<Bytes, _>| {
                    answer.is_ok_and(|it| cbor::decode(&it).is_ok_and(|it: bool| it))
                };
                let heard = answers.filter_map(async |(id, answer)| has_heard(answer).then_some(id));
                let heard: Vec<_> = heard.take_until(sleep(ANSWER_WAIT_MAX.mul_f64(link.slowness()))).collect().await;
                boxes.retain(|id| !heard.contains(id));
                _ = timeout(delay, changes.clone().changed()).await;
                delay = RETRY_DELAY_MAX.min(delay * 2);
            }
            _ = changes.changed().await;
        }
    }

    /// A box that holds no rows may have had writes under way, and is waited for that long.
    pub async fn release_the_silent(&self) -> Infallible {
        let (own, mut lagging) = (self.shared.ingester.link.id(), self.lagging.subscribe());
        loop {
            let others = lagging.wait_for(|(boxes, _)| boxes.iter().any(|&it| it != own)).await.map(|it| it.0.clone());
            let wait = sleep(WRITES_WAIT);
            // The log does not let go of a box that has said anything since this position.
            let (known, ()) = futures::join!(self.shared.tables.refresh(&self.table), wait);
            let others = Vec::from_iter(others.unwrap_or_default().into_iter().filter(|&it| it != own));
            if async { self.release(&*known?, &others).await }.await.is_ok() {
                _ = lagging.changed().await;
            }
        }
    }

    async fn release(&self, known: &crate::tables::Known, boxes: &[NodeId]) -> Result<()> {
        let Some(stream) = self.look_up().await? else { return Ok(()) };
        let is_meant = |id: &NodeId| boxes.contains(id) && !stream.holders[id].has_rows;
        for via in stream.lagging(known.info.window_s).into_iter().filter(is_meant) {
            let (source, seen) = (self.source.clone(), known.position);
            let marks = stream.holders[&via].mark.into_iter().fold(Marks::default(), Marks::with);
            let word =
                Word { marks, has_lost_rows: false, ..self.word(known, Hold::Nothing { seen }, i64::MIN).await? };
            self.shared.ingester.take_in(&self.table, Intake::Stream { source, via, word, seen }).await?;
        }
        Ok(())
    }

    /// The box may say that it has come as far as another, once it has taken what its collector had been sent by then.
    pub async fn follow_other_boxes(&self) -> Infallible {
        let mut passed = self.passed_elsewhere.subscribe();
        loop {
            let unix_ms = *passed.borrow_and_update();
            if unix_ms > i64::MIN {
                self.until_collected().await;
                _ = self.events.send(Event::Passed(unix_ms));
            }
            _ = passed.changed().await;
        }
    }

    /// What the log knows of the stream.
    pub async fn look_up(&self) -> Result<Option<input::Stream>> {
        let catalog = &self.shared.ingester.catalog;
        let stream = catalog.stream(self.table.clone(), self.source.clone(), catalog.deadline()).await?;
        self.logged_unix_ms
            .store(stream.as_ref().and_then(|it| it.passed_unix_ms).unwrap_or(i64::MIN), Ordering::Relaxed);
        let passed_unix_ms = stream.as_ref().and_then(|it| it.passed_unix_ms).filter(|&it| it > i64::MIN);
        *self.past.lock() =
            Some(Past { meters: stream.as_ref().and_then(|it| it.meters).unwrap_or(0), passed_unix_ms });
        let (excused, window_s) =
            (stream.as_ref().and_then(|it| it.excused_through), self.known.borrow().info.window_s);
        self.excused_unix_ms.store(excused.map_or(i64::MIN, |it| it.close_unix_ms(window_s)), Ordering::Relaxed);
        Ok(stream)
    }

    /// After a restart, or an operator's command, which a box misses while it is cut off.
    pub async fn ask_when_unsure(&self) -> Infallible {
        let (ingester, mut is_unsure) = (&self.shared.ingester, self.is_unsure.subscribe());
        loop {
            tokio::select! { biased;
                () = async { _ = is_unsure.wait_for(|&it| it).await } => {}
                () = ingester.live.until_adrift() => sleep(ANSWER_WAIT_MAX).await,
            }
            self.is_unsure.send_replace(false);
            let (own, table) = (ingester.link.id(), self.known.borrow().table.created_at);
            let event = loop {
                match futures::join!(self.shared.tables.refresh(&self.table), self.look_up()) {
                    (Err(Error::Refused(Refusal::NoTable(_))), _) => break Event::FoundDropped(table),
                    (Ok(known), _) if known.table.created_at != table => break Event::FoundDropped(table),
                    (Ok(known), Ok(Some(stream)))
                        if stream.holders.contains_key(&own) && stream.stopped_unix_ms.is_none() =>
                    {
                        let passed =
                            stream.passed_unix_ms.filter(|_| stream.lagging(known.info.window_s).contains(&own));
                        passed.into_iter().for_each(|unix_ms| _ = self.passed_elsewhere.send_replace(unix_ms));
                        break Event::Defined(known);
                    }
                    (Ok(_), Ok(_)) => break Event::Disowned,
                    _ => sleep(RETRY_DELAY_MAX / 6).await,
                }
            };
            _ = self.events.send(event);
        }
    }
}
