//! Lets live results read a file while the log is out of reach. Nothing is acknowledged: its sender keeps it, and takes it
//! in again when the log is back.

use xorcast_catalog::{Delivery, File, Route};
use xorcast_live::{Offer, first_recent, offer_key};
use xorcast_model::Window;

use super::TimedFile;
use crate::{Digests, Ingester, Lane, Result};

impl TimedFile<'_> {
    /// Stores the file's recent rows on the boxes in reach, for as long as their windows have live results. `None` if it has
    /// no such rows, or cannot be read. Only a failure that may pass is an error.
    pub async fn offer(&self, listed_name: &str, digests: Digests) -> Result<Option<Offer>> {
        let Self { table, position, route, pushed_for, now_unix_s, check_is_unchanged, .. } = *self;
        if let Some(offer) = self.ingester.live.find_offer(&table.name, &self.source, digests.sha256) {
            return Ok(Some(offer));
        }
        let ingester = &Ingester { passing: Some(offer_key(now_unix_s, table.window_s)), ..self.ingester.clone() };
        let (source, path, name) = (self.source.clone(), self.path.clone(), self.name.clone());
        let file = TimedFile {
            ingester,
            table,
            position,
            source,
            route,
            pushed_for,
            path,
            name,
            now_unix_s,
            check_is_unchanged,
        };
        let wanted = first_recent(now_unix_s, table.window_s)..=*self.plausible().end();
        let (pass, _) = file.store_pass(Lane::Live, wanted.clone(), async {}).await?;
        if pass.outcome.is_err() {
            return Ok(None);
        }
        let (node, segment) = (ingester.link.id(), ingester.segment()?);
        let part = |(&window, &rows): (&Window, &u64)| {
            let objects = pass.objects.iter().filter(|it| it.0 == window).map(|it| it.1.clone()).collect();
            (window, File { node, segment, name: listed_name.to_owned(), content: digests.blake3, rows, objects })
        };
        let plain = Delivery::new(
            file.source,
            node,
            Route::Spooled,
            [digests.sha256, digests.blake3],
            Window::containing(now_unix_s, table.window_s),
            position,
        );
        let delivery = Delivery { parts: pass.tally.rows.range(wanted).map(part).collect(), ..plain };
        Ok(ingester.live.offer(table, &delivery))
    }
}
