//! Fetches a committed job's output. A large one comes compressed, and through many segments at once, since each has little air.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use reqwest::{Method, Response};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{Digest, wire};
use xorcast_node::Error;
use xorcast_node::api::{Job, Missing, Status};

use super::{Client, PATIENCE, Turns, send};
use crate::cluster::NodeState;
use crate::files::WholeFile;

/// A download that stalls for this long goes on through another box, which gets twice the time.
const STALL_MAX: Duration = Duration::from_secs(3);
/// For a shorter output it is not worth asking which box to read it through.
const SHARED_OUTPUT_BYTES_MIN: u64 = 64 << 10;
const SLICE_BYTES_MIN: u64 = 256 << 10;
/// Each costs the leader a read.
const SLICES_MAX: usize = 32;
const HASH_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub output_sha256: String,
    #[serde(flatten)]
    pub job: Job,
    /// Of a provisional result.
    #[serde(flatten)]
    pub missing: Option<Missing>,
}

/// What is still to be written of a file.
struct Gap<'a> {
    file: &'a File,
    bytes: Range<u64>,
}

impl Write for Gap<'_> {
    /// Drops what lies beyond.
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        let taken = (piece.len() as u64).min(self.bytes.end - self.bytes.start);
        self.file.write_all_at(&piece[..taken as usize], self.bytes.start)?;
        self.bytes.start += taken;
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Client {
    /// Writes a committed job's output to `path`, whole or not at all.
    pub async fn fetch(&self, job: Job, path: &Path) -> Result<Report> {
        let (length, file) = (job.output_bytes.context("the job has not committed")?, WholeFile::create(path)?);
        let missing = async {
            Ok(if job.provisional { Some(self.get("/v1/job/missing", &[("id", &job.job_id)]).await?) } else { None })
        };
        let text = async {
            let (draft, mut start) = (file.draft.as_file(), 0);
            let mut written = Vec::new();
            if length >= 2 * SLICE_BYTES_MIN {
                written = self.fetch_slices(&job, length, draft).await;
            } else if length >= SHARED_OUTPUT_BYTES_MIN {
                self.join_other_readers(&job.job_id).await?;
            }
            for next in written.into_iter().sorted_by_key(|it| it.start).chain(std::iter::once(length..length)) {
                self.fill((&job.job_id, job.provisional), Gap { file: draft, bytes: start..next.start }, path).await?;
                start = next.end.max(start);
            }
            anyhow::Ok(())
        };
        let (missing, ()) = tokio::try_join!(missing, text)?;
        let output_sha256 = sha256_of(file.draft.as_file())?;
        file.finish()?;
        Ok(Report { output_sha256, job, missing })
    }

    /// All who read a job's output through one segment turn to the same box there, which then fetches it once.
    async fn join_other_readers(&self, id: &str) -> Result<(), Error> {
        let status: Status = self.get("/v1/status", &()).await?;
        let segment = status.boxes.iter().find(|it| it.name == status.name).map(|it| it.segment);
        let near = status.boxes.iter().filter(|it| it.is_up && Some(it.segment) == segment);
        near.min_by_key(|it| rank(id, &it.name)).inspect(|it| self.prefer(&it.name));
        Ok(())
    }

    /// Gives what it has written. That may be nothing, as from an older release or without a leader.
    async fn fetch_slices(&self, job: &Job, length: u64, file: &File) -> Vec<Range<u64>> {
        let nodes = by_turns(self.nodes.lock().clone(), &job.job_id);
        let segments = nodes.iter().map(|it| it.segment).unique().count();
        let slices = segments.min(SLICES_MAX).min((length / SLICE_BYTES_MIN) as usize);
        let route = |slice| {
            let own = nodes.iter().skip(slice).step_by(slices).chain(&nodes).unique_by(|it| &it.name).cloned();
            self.through(own.collect())
        };
        let routes = Vec::from_iter((0..slices).map(route));
        let fetch = async |slice, route: usize| routes[route].fetch_slice(job, (slice, slices), length, file).await;
        all_slices(slices, fetch).await
    }

    async fn fetch_slice(&self, job: &Job, slice: (usize, usize), length: u64, file: &File) -> Option<Range<u64>> {
        let query = [
            ("id", job.job_id.clone()),
            ("slice", slice.0.to_string()),
            ("slices", slice.1.to_string()),
            ("provisional", job.provisional.to_string()),
        ];
        let ask = async |node: &_| send(self.request(node, Method::GET, "/v1/job/output/slice").query(&query)).await;
        let mut response = self.any_box(STALL_MAX, ask).await.ok()?;
        let start = number_in(&response, "xorcast-offset")?;
        let end = start.checked_add(number_in(&response, "xorcast-bytes")?).filter(|&end| end <= length)?;
        let mut text = zstd::stream::write::Decoder::new(Gap { file, bytes: start..end }).ok()?;
        // On a thin link the box may take long over its first part, and another would only fetch it too.
        let mut patience = PATIENCE;
        while let Ok(Ok(Some(piece))) = timeout(patience, response.chunk()).await {
            text.write_all(&piece).ok()?;
            patience = STALL_MAX;
        }
        text.flush().ok()?;
        Some(start..text.get_ref().bytes.start)
    }

    /// Each box that is asked fetches megabytes, so the copies of a request take turns.
    async fn fill(&self, (id, is_provisional): (&str, bool), mut gap: Gap<'_>, path: &Path) -> Result<()> {
        let mut stall_max = STALL_MAX;
        while !gap.bytes.is_empty() {
            let (offset, turns) = (gap.bytes.start.to_string(), Turns::default());
            let query = [("id", id.into()), ("offset", offset), ("provisional", is_provisional.to_string())];
            let begin = async |node: &_| {
                let mut response = send(self.request(node, Method::GET, "/v1/job/output").query(&query)).await?;
                Ok((response.chunk().await?, response))
            };
            let ask = async |node: &_| loop {
                if let Some(answer) = turns.take(begin(node)).await {
                    break answer;
                }
                // A box that is silent must not get the next turn.
                self.request(node, Method::GET, "/ready").send().await?;
            };
            let (mut piece, mut response) = self.any_box(PATIENCE, ask).await?;
            ensure!(piece.is_some(), "the output of job {id:?} ends early, after {} bytes", gap.bytes.start);
            while let Some(bytes) = piece.take() {
                gap.write_all(&bytes).with_context(|| format!("cannot write {}", path.display()))?;
                if !gap.bytes.is_empty() {
                    piece = timeout(stall_max, response.chunk()).await.ok().and_then(Result::ok).flatten();
                }
            }
            stall_max = PATIENCE.min(stall_max * 2);
        }
        Ok(())
    }
}

/// Each slice has a route of its own. The last few are asked for by a route that has finished too, once they have taken twice as
/// long as the rest: their box or segment may be short of processor time.
async fn all_slices<T>(count: usize, fetch: impl AsyncFn(usize, usize) -> Option<T>) -> Vec<T> {
    let (attempt, began) = (async |slice, route| (slice, fetch(slice, route).await), Instant::now());
    let mut running = FuturesUnordered::from_iter((0..count).map(|slice| attempt(slice, slice)));
    let (mut hopes, mut fetched, mut quick) = (vec![1; count], Vec::new(), Vec::new());
    let mut lag = pin!(OptionFuture::from(None));
    while hopes.iter().any(|&it| it > 0) {
        tokio::select! { biased;
            Some((slice, outcome)) = running.next() => match outcome {
                _ if hopes[slice] == 0 => {}
                None => hopes[slice] -= 1,
                Some(outcome) => {
                    hopes[slice] = 0;
                    fetched.push(outcome);
                    quick.push(slice);
                    if quick.len() == (3 * count).div_ceil(4) {
                        lag.set(Some(sleep(began.elapsed())).into());
                    }
                }
            },
            Some(()) = &mut lag => {
                lag.set(None.into());
                for ((slice, hopes), &route) in hopes.iter_mut().enumerate().filter(|it| *it.1 > 0).zip(&quick) {
                    *hopes += 1;
                    running.push(attempt(slice, route));
                }
            }
        }
    }
    fetched
}

fn rank(job_id: &str, what: impl Serialize) -> Digest {
    Digest::of(&wire::encode(&(job_id, what)))
}

/// One box of each segment, then another of each, and so on. All readers of a job come to the same order.
fn by_turns(mut nodes: Vec<NodeState>, job_id: &str) -> Vec<NodeState> {
    nodes.sort_by_cached_key(|it| rank(job_id, &it.name));
    let mut counts = BTreeMap::new();
    let turns = nodes.into_iter().map(|node| {
        let turn = *counts.entry(node.segment).and_modify(|it| *it += 1).or_insert(0);
        ((turn, rank(job_id, node.segment)), node)
    });
    turns.sorted_by_key(|(turn, _)| *turn).map(|(_, node)| node).collect()
}

fn number_in(response: &Response, header: &str) -> Option<u64> {
    response.headers().get(header)?.to_str().ok()?.parse().ok()
}

fn sha256_of(mut file: &File) -> io::Result<String> {
    let (mut sha256, mut buffer) = (ring::digest::Context::new(&ring::digest::SHA256), vec![0; HASH_BUFFER_BYTES]);
    file.rewind()?;
    while let length @ 1.. = file.read(&mut buffer)? {
        sha256.update(&buffer[..length]);
    }
    Ok(hex::encode(sha256.finish()))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use parking_lot::Mutex;

    use super::*;

    /// How long eight slices take by routes of these speeds, and how many requests. A route that takes no time fails.
    async fn fetched(route_ms: [u64; 8]) -> (Vec<usize>, u128, usize) {
        let (began, requests) = (Instant::now(), Mutex::new(0));
        let fetch = async |slice, route: usize| {
            *requests.lock() += 1;
            sleep(Duration::from_millis(route_ms[route])).await;
            (route_ms[route] > 0).then_some(slice)
        };
        let slices = all_slices(8, fetch).await.into_iter().sorted().collect();
        (slices, began.elapsed().as_millis(), requests.into_inner())
    }

    #[tokio::test]
    async fn a_box_whose_first_byte_is_late_does_not_set_all_others_fetching() {
        let (requests, first_byte_at) = (std::sync::Arc::new(Mutex::new(0)), Instant::now() + STALL_MAX * 3 / 2);
        let counted = requests.clone();
        let answer = move || {
            *counted.lock() += 1;
            tokio::time::sleep_until(first_byte_at).map(|()| "rows")
        };
        let routes = axum::Router::new().route("/v1/job/output", axum::routing::get(answer));
        let client = crate::client::testing::client_of(vec![routes; 20]).await;
        let file = tempfile::NamedTempFile::new().unwrap();
        client.fill(("job", false), Gap { file: file.as_file(), bytes: 0..4 }, file.path()).await.unwrap();
        assert_eq!(std::fs::read(file.path()).unwrap(), b"rows");
        assert!(*requests.lock() <= 5, "{requests:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slice_that_lags_far_behind_takes_a_second_route() {
        let all = Vec::from_iter(0..8);
        assert_eq!(fetched([100, 100, 9_000, 100, 100, 100, 100, 9_000]).await, (all.clone(), 300, 10));
        assert_eq!(fetched([9_000, 9_000, 9_000, 9_000, 9_000, 9_000, 15_000, 17_000]).await, (all, 17_000, 8));
        assert_eq!(fetched([0, 0, 0, 100, 100, 100, 100, 100]).await, (Vec::from_iter(3..8), 100, 8));
    }
}
