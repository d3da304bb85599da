//! A disk that hangs gives no error, and only a write shows it. A client that has waited long asks for one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::Instant;
use xorcast_store::Disk;

const FILE: &str = "trial/write";
/// Those who ask within this time of a trial's end share it, which spares the flash.
const STANDS_FOR: Duration = Duration::from_secs(1);

pub(crate) struct DiskTrial {
    disk: Arc<dyn Disk>,
    ended_at: Mutex<Option<Instant>>,
}

impl DiskTrial {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, ended_at: Mutex::default() }
    }

    /// Returns once the disk has answered. If that is with an error, the client's own request gets one too.
    pub async fn run(&self) {
        let mut ended_at = self.ended_at.lock().await;
        if ended_at.is_none_or(|at| at.elapsed() >= STANDS_FOR) {
            _ = self.disk.put(FILE, Bytes::from_static(b"\n")).await;
            _ = self.disk.read(FILE).await;
            *ended_at = Some(Instant::now());
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_trial_ends_only_when_the_disk_answers() {
    let disk = xorcast_store::MemoryDisk::new(0);
    let trial = DiskTrial::new(disk.mount());
    for is_hung in [false, true, false] {
        disk.set_hung(is_hung);
        assert_eq!(tokio::time::timeout(STANDS_FOR * 100, trial.run()).await.is_err(), is_hung);
        tokio::time::sleep(STANDS_FOR).await;
    }
}
