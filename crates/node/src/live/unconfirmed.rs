//! Committed outputs without the log. Each box that keeps an output also has its job, and a commit never changes.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::Mutex;
use tokio::time::sleep;
use xorcast_catalog::{Holding, Job, held_results};
use xorcast_model::cbor;
use xorcast_net::Class;
use xorcast_store::Disk;

use crate::services::HELD_JOB;
use crate::{Error, ErrorKind, Node, OutputFile, Result};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

/// The ID of the job in each held file that has been read.
type Index = Mutex<BTreeMap<String, Option<String>>>;

pub(crate) fn serve(node: &Node, disk: Arc<dyn Disk>) {
    let index = Arc::new(Index::default());
    node.link.serve(HELD_JOB, move |_, id| {
        let (disk, index) = (disk.clone(), index.clone());
        async move { cbor::encode(&find_held(&*disk, &index, &String::from_utf8_lossy(&id)).await) }
    });
}

async fn find_held(disk: &dyn Disk, index: &Index, id: &str) -> Option<Job> {
    let read = async |name: &str| match held_results::read(disk, name).await {
        Ok(Some(Holding::Output(job))) => Some(*job),
        _ => None,
    };
    let (names, mut index) = (held_results::names(disk).await.ok()?, index.lock().await);
    index.retain(|name, _| names.contains(name));
    for name in names {
        if !index.contains_key(&name) {
            index.insert(name.clone(), read(&name).await.map(|job| job.id));
        }
        if index[&name].as_deref() == Some(id) {
            return read(&name).await;
        }
    }
    None
}

impl Node {
    /// Also says whether it is unconfirmed: without the log, nobody can tell whether the result is final, or void.
    pub async fn output_in_reach(&self, id: &str, offset: u64) -> Result<(OutputFile, bool)> {
        let why = tokio::select! { biased;
            () = self.live.until_adrift() => "the cluster has no leader in reach".to_owned(),
            file = self.output(id, offset) => match file {
                Err(error) if error.kind == ErrorKind::Unavailable => error.message,
                file => return Ok((file?, false)),
            },
        };
        let boxes = Vec::from_iter(self.link.grid().nodes().filter(|&node| self.link.is_up(node)));
        let replies = self.link.multicall(&boxes, HELD_JOB, Class::Control, id.as_bytes().to_vec().into());
        let jobs =
            replies.filter_map(|(_, reply)| ready(reply.ok().and_then(|it| cbor::decode::<Option<Job>>(&it).ok()?)));
        let job = pin!(jobs.take_until(sleep(ANSWER_WAIT_MAX.mul_f64(self.link.slowness())))).next().await;
        let job = job.ok_or_else(|| Error::unavailable(format!("{why}, and no box in reach holds job {id:?}")))?;
        Ok((OutputFile { is_provisional: true, ..self.output_of(&job, offset)? }, true))
    }
}
