//! Counts what a standing job's rounds and its close cost, on a simulated grid of any size. There is no log.
//!
//!     cargo run --release -p xorcast-job --example scale -- SEGMENTS [BOXES_PER_SEGMENT [STRAY_ROWS_PER_FILE [FAULTS]]]
//!
//! The large grid's files have 1,750 rows of feeders all over the grid. Only the last two deliveries get as many here, and their own
//! segment's rows are far fewer than the real ones, or the boxes would not fit in one machine. Those take no air at the close.
//! Processors are taken to be infinitely fast, so the times are those of the air and of waiting.

mod grid;
mod meter;

use std::time::Duration;

use tokio::time::sleep;

use self::grid::Boxes;
use self::meter::Meter;

/// The first round has enough for every box to get a share.
const FIRST_ROWS: usize = 1_900;
const FEW_ROWS: usize = 200;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let argument = |place, default| std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"));
    let (segments, per_segment, strays, faults) = (argument(1, 4), argument(2, 25), argument(3, 1750), argument(4, 0));
    let mut boxes = Boxes::start(segments as u16, per_segment as u16).await;
    let meter = Meter::attach(&boxes.network, grid::LEADER);
    sleep(Duration::from_secs(3)).await;
    meter.measure("idle second", sleep(Duration::from_secs(1))).await;

    boxes.deliver(0..=0, FIRST_ROWS, FEW_ROWS).await;
    meter.measure("first round", boxes.round()).await;
    // So that the output has its full size after few rounds.
    boxes.deliver(1..=11, 2 * FEW_ROWS, FEW_ROWS / 5).await;
    boxes.round().await;
    boxes.deliver(12..=12, FEW_ROWS, FEW_ROWS).await;
    boxes.round().await;
    sleep(Duration::from_secs(3)).await;
    boxes.deliver(13..=13, FEW_ROWS, strays).await;
    meter.measure("round", boxes.round()).await;
    meter.measure("12 s after it", sleep(Duration::from_secs(12))).await;

    boxes.deliver(14..=14, FEW_ROWS, strays).await;
    boxes.strike(faults).await;
    let (output, stats) = meter.measure("close", boxes.job()).await;
    meter.measure("2 s after it", sleep(Duration::from_secs(2))).await;
    let output_bytes: u64 = output.parts.iter().map(|part| part.object.bytes).sum();
    println!("output {output_bytes} bytes, {:.2?} {:?} {:?}", stats.seconds, stats.counts, stats.bytes);
    boxes.check(output).await;
}
