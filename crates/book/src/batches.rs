//! Many windows of a schedule that are submitted and committed in one entry.
//!
//! Their jobs have run beforehand, on what each would have pinned then. One counts only if it pins the same now.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_input::{Position, Rule};
use xorcast_model::{Digest, JobStats, Output, cbor};

use crate::command::{Verdict, changed};
use crate::{Applied, Committed, Glance, Job, JobState, Moved, Refusal, State, Submission, Volume, Yardstick};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Batch {
    /// It does nothing if a schedule or a table has changed since.
    #[n(0)]
    seen: Position,
    /// It has their outputs.
    #[n(1)]
    volume: Volume,
    /// `Vec<Finished>`, compressed, since each has the SQL.
    #[cbor(n(2), with = "cbor::shared")]
    jobs: Bytes,
    #[n(3)]
    unix_ms: i64,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Finished {
    #[n(0)]
    pub submission: Submission,
    /// See [`Glance::digest`].
    #[n(1)]
    pub read: Digest,
    #[n(2)]
    pub output_bytes: u64,
    #[n(3)]
    pub conflicting_rows: u64,
    #[n(4)]
    pub yardstick: Option<Box<Yardstick>>,
}

impl State {
    /// Each job is judged by those before it, so they should come oldest first. This takes long, and is not for the log's thread.
    pub fn batch(&self, seen: Position, volume: Volume, mut jobs: Vec<Finished>, unix_ms: i64) -> Batch {
        let try_out = |trial: &mut Self| {
            jobs.retain_mut(|finished| {
                let job = trial.commit_finished(finished.clone(), unix_ms);
                finished.yardstick = job.as_ref().and_then(|job| trial.yardstick(&job.id)).map(Box::new);
                job.is_some()
            });
        };
        self.clone().as_one_entry(|trial| trial.with_findings(try_out));
        Batch { seen, volume, jobs: cbor::encode_compressed(&jobs), unix_ms }
    }

    pub(crate) fn commit_batch(&mut self, Batch { seen, volume, jobs, unix_ms }: Batch) -> Verdict {
        self.condemned.check(&volume.objects)?;
        let jobs: Vec<Finished> = cbor::decode_compressed(&jobs).map_err(|it| Refusal::Invalid(it.to_string()))?;
        if seen < self.plans_changed_at {
            return changed(false);
        }
        let is_member = |it: &Finished| {
            let own = it.submission.windows.last().map(|&window| (window, crate::revision_of(&it.submission.id)));
            it.submission.schedule.as_ref() == Some(&volume.schedule)
                && own.is_some_and(|it| volume.members.contains(&it))
        };
        let jobs = jobs.into_iter().filter(is_member);
        let jobs = self.with_findings(|state| Vec::from_iter(jobs.filter_map(|it| state.commit_finished(it, unix_ms))));
        let Some((first, last)) = jobs.first().zip(jobs.last()) else { return changed(false) };
        self.record(
            first.submitted.clone(),
            format!("ran {} jobs together, from {:?} to {:?}", jobs.len(), first.id, last.id),
        );
        let members = jobs.iter().filter_map(|job| Some((job.slot()?.1, job.revision))).collect();
        self.move_into(Volume { id: self.position, ..volume }, members);
        Ok(Applied::Volume(self.position))
    }

    /// `None` if its window has had another job meanwhile, or has other input.
    fn commit_finished(&mut self, finished: Finished, unix_ms: i64) -> Option<Job> {
        let Finished { submission, read, output_bytes, conflicting_rows, yardstick } = finished;
        // Jobs are filed by position.
        self.position += 1;
        let job = self.pin(&submission).ok().map(|pin| Job::new(submission, pin))?;
        let (name, window) = job.slot()?;
        let is_in_the_way =
            |&(revision, position): &(u32, Position)| revision >= job.revision || self.jobs.is_running_at(position);
        let is_overtaken =
            self.has_job(&job.id) || self.slot(name, window).is_some_and(|it| it.jobs.iter().any(is_in_the_way));
        if is_overtaken || self.has_expired(name, window) || Glance::digest(&job.pin, self.rules()) != read {
            return None;
        }
        if self.rules().has(Rule::PinnedDoubts) {
            self.note_if_final(&job);
        }
        let (output, moved) = (Output { parts: Vec::new() }, Some(Moved { bytes: output_bytes, place: None }));
        let committed = Committed { output, stats: JobStats::default(), unix_ms, conflicting_rows, moved, yardstick };
        let mut job = Job { state: JobState::Committed(committed), ..job };
        job.note_conflicts(conflicting_rows, self.rules());
        self.adopt(job.clone());
        Some(job)
    }
}
