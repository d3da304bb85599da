//! While the box is on an island, it offers the rows that wait for the log to live results. The key makes them count once.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::Label;
use xorcast_ingest::{Error, Result};
use xorcast_live::{Offer, life_s};

use crate::journal::Page;
use crate::stream::Stream;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_secs(15);
/// A page is named after its first write, and is no longer than this.
const PAGE_S_MAX: i64 = 70;

impl Stream {
    /// An island may still reach the log now and then, so this runs beside the tries to list the rows.
    pub async fn offer_on_islands(&self) -> Infallible {
        let (live, mut checked_at) = (&self.shared.ingester.live, Instant::now());
        // By page. One that has nothing to offer has none.
        let mut offers = BTreeMap::<String, Option<Offer>>::new();
        loop {
            if offers.is_empty() {
                live.until_on_island().await;
            }
            let pages = self.outbox.pages();
            let names = BTreeSet::from_iter(pages.iter().map(|it| &it.name));
            offers.retain(|name, _| names.contains(name));
            if live.is_on_island() && checked_at.elapsed() >= CHECK_INTERVAL {
                let objects = Vec::from_iter(offers.values().flatten().flat_map(Offer::objects).cloned());
                let lost = live.unreadable(&objects).await;
                offers.retain(|_, offer| !offer.iter().flat_map(Offer::objects).any(|it| lost.contains(&it.id)));
                checked_at = Instant::now();
            }
            let newest = pages.into_iter().rfind(|page| live.is_on_island() && !offers.contains_key(&page.name));
            let outcome = if let Some(page) = &newest { Some(self.offer(page).await) } else { None };
            match outcome.zip(newest) {
                Some((Ok(offer), page)) => _ = offers.insert(page.name, offer),
                Some((Err(Error::Invalid(_)), page)) => _ = offers.insert(page.name, None),
                _ => sleep(LOOK_INTERVAL).await,
            }
        }
    }

    /// Without the log, each try to list a file would only broadcast it again.
    pub async fn until_not_adrift(&self) {
        while self.shared.ingester.live.is_adrift() {
            self.outbox.note_trouble(&crate::no_log());
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn offer(&self, page: &Page) -> Result<Option<Offer>> {
        let (ingester, known) = (&self.shared.ingester, self.shared.tables.latest(&self.table).await?);
        let oldest_unix_s = ingester.host.unix_ms() / 1000 - life_s(known.info.window_s) - PAGE_S_MAX;
        if (page.serial() / 1000) as i64 <= oldest_unix_s {
            return Ok(None);
        } else if !ingester.live.briefing().tables.contains_key(&self.table) {
            return Err(Error::unavailable("no schedule is known to read this table, but a neighbour may know of one"));
        }
        let records = self.shared.journal.read(page).await?.records;
        let writes = Vec::from_iter(records.into_iter().filter(|it| it.row_count > 0).map(|it| it.rows));
        if writes.is_empty() {
            return Ok(None);
        }
        let delivery = self.join(&known, writes, page.serial() as i64).await?;
        let (file, digests) = (self.timed_file(&known, &delivery), ingester.digests_of(&delivery).await?);
        let file = xorcast_ingest::TimedFile { position: ingester.live.briefed_position(), ..file };
        file.offer(&Label::new(&file.name, digests.sha256).to_string(), digests).await
    }
}
