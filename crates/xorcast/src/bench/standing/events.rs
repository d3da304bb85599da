//! What happens in a window. Threads of their own see it and note the time, because striking a box can block.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::mpsc;
use tokio::time::sleep;
use xorcast_node::api::Job;

use super::trial::Plan;
use crate::client::Client;
use crate::cluster::NodeState;

/// Less than the client gives one box to answer.
const RESULT_WAIT_MS: u32 = 4000;
pub const RETRY_DELAY: Duration = Duration::from_millis(10);

pub enum Event {
    /// A box has been given its last file and its receipt.
    Landed {
        at_s: f64,
    },
    /// All of them have left its spool.
    Acknowledged {
        node: String,
        at_s: f64,
    },
    Heard {
        job: Box<Job>,
        at_s: f64,
    },
}

pub struct Events {
    sender: mpsc::Sender<Result<Event>>,
    receiver: mpsc::Receiver<Result<Event>>,
}

impl Events {
    pub fn new(boxes: usize) -> Self {
        let (sender, receiver) = mpsc::channel(4 * boxes);
        Self { sender, receiver }
    }

    pub async fn next(&mut self) -> Result<Event> {
        self.receiver.recv().await.expect("it holds a sender")
    }

    /// Runs `work` on a thread, with a way to report. Its failure is reported too.
    pub fn spawn(&self, work: impl FnOnce(&dyn Fn(Event) -> Result<()>) -> Result<()> + Send + 'static) {
        let sender = self.sender.clone();
        std::thread::spawn(move || {
            if let Err(error) = work(&|event| sender.blocking_send(Ok(event)).ok().context("the window is over")) {
                _ = sender.blocking_send(Err(error));
            }
        });
    }

    /// Waits on one box for the schedule's final result and, if `provisional`, for each one before it.
    pub fn listen(&self, client: Client, node: NodeState, plan: &Plan, provisional: bool) {
        let &Plan { ref name, window, close, .. } = plan;
        let path =
            format!("/v1/result?schedule={name}&window={window}&provisional={provisional}&wait_ms={RESULT_WAIT_MS}");
        let sender = self.sender.clone();
        self.spawn(move |report| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let mut last = None::<String>;
            while !sender.is_closed() {
                let after = last.as_ref().map_or(String::new(), |id| format!("&after={id}"));
                match runtime.block_on(client.get_from::<Job>(&node, &format!("{path}{after}"))) {
                    Ok(job) if last.as_ref() != Some(&job.job_id) => {
                        let is_final = !job.provisional;
                        last = Some(job.job_id.clone());
                        report(Event::Heard { job: Box::new(job), at_s: close.now_s() })?;
                        if is_final {
                            break;
                        }
                    }
                    _ => runtime.block_on(async { sleep(RETRY_DELAY).await }),
                }
            }
            Ok(())
        });
    }
}
