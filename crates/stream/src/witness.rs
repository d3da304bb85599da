//! Neighbours remember a box's latest marks, in memory. The log hears of those only with the next file, up to a minute later.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use xorcast_catalog::input::{Mark, Marks};
use xorcast_ingest::Result;
use xorcast_model::{NodeId, cbor};
use xorcast_net::{Class, Link, Service};

use crate::{STREAMS_MAX, Shared};

const TELL: Service = Service(122);
const ASK: Service = Service(123);
const WITNESSES: usize = 2;
/// A write is answered without a witness after this, as on a box that is cut off.
const TELL_WAIT_MAX: Duration = Duration::from_millis(500);
const ASK_WAIT_MAX: Duration = Duration::from_secs(2);

/// One box's, by the mark with which each stream began.
pub(crate) type Witnessed = BTreeMap<Mark, Marks>;

pub(crate) fn serve(link: &Link) {
    let told = Arc::new(Mutex::new(BTreeMap::<NodeId, Witnessed>::new()));
    let asked = told.clone();
    link.serve(TELL, move |from, request| {
        if let Ok((began, mark)) = cbor::decode::<(Mark, Mark)>(&request) {
            let mut all = told.lock();
            let streams = all.entry(from).or_default();
            let marks = streams.remove(&began).unwrap_or_default().with(mark);
            if streams.len() >= STREAMS_MAX {
                let stalest = streams.iter().min_by_key(|(_, marks)| marks.last().map(|it| it.serial)).map(|it| *it.0);
                stalest.map(|it| streams.remove(&it));
            }
            streams.insert(began, marks);
        }
        ready(Default::default())
    });
    link.serve(ASK, move |from, _| ready(cbor::encode(&asked.lock().get(&from).cloned().unwrap_or_default())));
}

/// The other boxes of its segment, from the next one on.
fn neighbours(link: &Link) -> Vec<NodeId> {
    let (grid, own) = (link.grid(), link.id());
    let all = grid.segment_of(own).into_iter().flat_map(|segment| grid.nodes_on(segment));
    let (later, earlier): (Vec<_>, Vec<_>) = all.filter(|&it| it != own).partition(|&it| it > own);
    [later, earlier].concat()
}

impl Shared {
    /// Returns once a witness has the mark. The others hear it too, from the same multicast.
    pub async fn tell_witnesses(&self, began: Mark, mark: Mark) {
        let link = &self.ingester.link;
        let witnesses = Vec::from_iter(neighbours(link).into_iter().filter(|&it| link.is_up(it)).take(WITNESSES));
        let answers = link.multicall(&witnesses, TELL, Class::Control, cbor::encode(&(began, mark)));
        answers.take_until(sleep(TELL_WAIT_MAX)).any(|(_, answer)| ready(answer.is_ok())).await;
    }

    /// What the neighbours remember of this box's earlier runs. They are asked once, when the log has just been in reach.
    pub async fn witnessed(&self) -> Result<&Witnessed> {
        let ask = async || {
            let (catalog, link) = (&self.ingester.catalog, &self.ingester.link);
            catalog.position(catalog.deadline()).await?;
            let answers = link.multicall(&neighbours(link), ASK, Class::Control, Default::default());
            let answers: Vec<_> = answers.take_until(sleep(ASK_WAIT_MAX.mul_f64(link.slowness()))).collect().await;
            let mut all = Witnessed::new();
            for (began, marks) in
                answers.iter().filter_map(|it| cbor::decode::<Witnessed>(it.1.as_ref().ok()?).ok()).flatten()
            {
                let known = all.entry(began).or_default();
                *known = marks.iter().fold(std::mem::take(known), Marks::with);
            }
            Ok(all)
        };
        self.witnessed.get_or_try_init(ask).await
    }
}
