//! Lets live results read a file while the log is out of reach, or slow to reach. Nothing is acknowledged: its sender keeps it
//! until the log has it.

use std::ops::RangeInclusive;
use std::pin::pin;

use futures::future::{maybe_done, ready};
use xorcast_catalog::{Delivery, File, Route};
use xorcast_live::{Offer, first_recent, offer_key};
use xorcast_model::Window;

use super::TimedFile;
use crate::{Digests, Ingester, Lane, Pass, Result};

impl TimedFile<'_> {
    /// Stores the file's recent rows on the boxes in reach, for as long as their windows have live results, unless they have
    /// been stored for the log. `None` if it has no such rows, or cannot be read. Only a failure that may pass is an error.
    pub async fn offer(&self, listed_name: &str, digests: Digests) -> Result<Option<Offer>> {
        if let Some(offer) = self.ingester.live.find_offer(&self.table.name, &self.source, digests.sha256) {
            return Ok(Some(offer));
        }
        let known = pin!(maybe_done(ready(Result::Ok(digests))));
        let pass = match self.stored_before(&self.first_pass(Lane::Live), self.position, known).await {
            Some(pass) => pass,
            None => self.store_for_a_while().await?,
        };
        self.offer_stored(listed_name, digests, &pass)
    }

    /// The same for a file that this box is about to list as it is. One broadcast then serves both, whichever comes first.
    pub async fn offer_ahead_of_listing(&self, listed_name: &str, digests: Digests) -> Result<Option<Offer>> {
        match self.store(Lane::Live, ready(Result::Ok(digests))).await? {
            Some((pass, _)) => self.offer_stored(listed_name, digests, &pass),
            None => self.offer(listed_name, digests).await,
        }
    }

    fn recent(&self) -> RangeInclusive<Window> {
        first_recent(self.now_unix_s, self.table.window_s)..=*self.plausible().end()
    }

    async fn store_for_a_while(&self) -> Result<Pass> {
        let passing = Some(offer_key(self.now_unix_s, self.table.window_s));
        let ingester = &Ingester { passing, ..self.ingester.clone() };
        let (source, path, name) = (self.source.clone(), self.path.clone(), self.name.clone());
        let file = TimedFile { ingester, source, path, name, ..*self };
        Ok(file.store_pass(Lane::Live, self.recent(), self.position, async {}).await?.0)
    }

    fn offer_stored(&self, listed_name: &str, digests: Digests, pass: &Pass) -> Result<Option<Offer>> {
        if pass.outcome.is_err() {
            return Ok(None);
        }
        let (node, segment) = (self.ingester.link.id(), self.ingester.segment()?);
        let part = |(&window, &rows): (&Window, &u64)| {
            let objects = pass.objects.iter().filter(|it| it.0 == window).map(|it| it.1.clone()).collect();
            (window, File { node, segment, name: listed_name.to_owned(), content: digests.blake3, rows, objects })
        };
        let plain = Delivery::new(
            self.source.clone(),
            node,
            Route::Spooled,
            [digests.sha256, digests.blake3],
            Window::containing(self.now_unix_s, self.table.window_s),
            self.position,
        );
        let delivery = Delivery { parts: pass.tally.rows.range(self.recent()).map(part).collect(), ..plain };
        Ok(self.ingester.live.offer(self.table, &delivery))
    }
}
