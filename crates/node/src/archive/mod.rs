//! Moves old results into volumes, and reads them there.
//!
//! The order is a contract: a box writes the volume and checks that it gives each output back, its keepers fsync it, the
//! log takes it in place of the outputs, and sweeps free those later. After a crash at any step the log lists one or the
//! other, and a sweep takes the rest.

mod cache;
mod compactor;
mod reader;
mod writer;

pub(crate) use self::cache::{Cache, Key, Pages, Value};
pub(crate) use self::reader::{NEIGHBOURS_BYTES_MAX, OpenVolume};
use crate::Node;

pub(crate) fn start(node: &Node) {
    writer::serve(node);
    let own = node.clone();
    node.spawn(async move { own.catalog.while_leading(|lead| compactor::run(&own, lead)).await });
}
