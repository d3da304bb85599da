//! What boxes tell each other about streams. It only speeds things up: a box that misses it holds a window back.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use minicbor::{Decode, Encode};
use tokio::time::{sleep, timeout};
use xorcast_catalog::TableId;
use xorcast_model::cbor;
use xorcast_net::{Class, Service};

use crate::stream::{Event, Stream};
use crate::{Shared, Streams};

const NEWS: Service = Service(120);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);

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
            shared.send(shared.tables.get(&table).await.ok()?, &source, Event::Passed(unix_ms)).ok()
        }
        News::Changed { table, dropped } => {
            let was_known = shared.tables.cached(&table).is_some();
            for stream in shared.streams.lock().values().filter_map(Weak::upgrade).filter(|it| it.table == table) {
                dropped.into_iter().for_each(|id| _ = stream.events.send(Event::Dropped(id)));
                stream.is_unsure.send_replace(dropped.is_none());
            }
            if was_known {
                shared.unread_columns.lock().remove(&table);
                shared.tables.refresh(&table).await.ok()?;
            }
            Some(())
        }
    }
}

impl Streams {
    /// Has every box look the table up again. One that misses this learns of the change from its next file.
    pub async fn tell_of_change(&self, table: &str, dropped: Option<TableId>) {
        let (link, news) = (&self.0.ingester.link, cbor::encode(&News::Changed { table: table.to_owned(), dropped }));
        let boxes = Vec::from_iter(link.grid().nodes().filter(|&id| link.is_up(id)));
        _ = timeout(ANSWER_WAIT_MAX, link.multicall(&boxes, NEWS, Class::Control, news).count()).await;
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
                let has_heard =
                    |answer: Result<Bytes, _>| answer.is_ok_and(|it| cbor::decode(&it).is_ok_and(|it: bool| it));
                let heard = answers.filter_map(async |(id, answer)| has_heard(answer).then_some(id));
                let heard: Vec<_> = heard.take_until(sleep(ANSWER_WAIT_MAX.mul_f64(link.slowness()))).collect().await;
                boxes.retain(|id| !heard.contains(id));
                _ = timeout(delay, changes.clone().changed()).await;
                delay = RETRY_DELAY_MAX.min(delay * 2);
            }
            _ = changes.changed().await;
        }
    }

    /// After a restart, or an operator's command.
    pub async fn ask_when_unsure(&self) -> Infallible {
        let (ingester, mut is_unsure) = (&self.shared.ingester, self.is_unsure.subscribe());
        loop {
            _ = is_unsure.wait_for(|&it| it).await;
            self.is_unsure.send_replace(false);
            let (known, stream) = loop {
                let stream =
                    ingester.catalog.stream(self.table.clone(), self.source.clone(), ingester.catalog.deadline());
                match futures::join!(self.shared.tables.refresh(&self.table), stream) {
                    (Ok(known), Ok(stream)) => break (known, stream),
                    _ => sleep(RETRY_DELAY_MAX / 6).await,
                }
            };
            let own = ingester.link.id();
            let event = match stream.filter(|it| it.holders.contains_key(&own)) {
                Some(it) if it.lagging(known.info.window_s).contains(&own) => it.passed_unix_ms.map(Event::Passed),
                Some(_) => None,
                None => Some(Event::Disowned),
            };
            event.into_iter().for_each(|event| _ = self.events.send(event));
        }
    }
}
