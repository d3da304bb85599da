//! A file may have a few rows for each of many old windows. They share an object, so that its cost follows their bytes.

use xorcast_model::Window;
use xorcast_model::engine::EngineError;

use crate::{Filled, Packer};

/// More than this is worth a pack on every box of the cell.
const PART_BYTES_MAX: usize = 64 << 10;
/// The repair of any window's part moves all of the object.
const SHARED_BYTES_MAX: usize = 512 << 10;

/// Sends what is left in the packers of windows that one entry of the log will list. An object must not span entries,
/// because a sweep takes one that was listed and dropped without asking whether another listing is on its way.
///
/// Live windows keep their own objects, which boxes overhear for their schedules.
pub(crate) fn flush(packers: &mut [Packer], first_live: Window) -> Result<(), EngineError> {
    let (mut shared, mut shared_bytes) = (Filled::new(), 0);
    for packer in packers.iter_mut() {
        if packer.window >= first_live || packer.total_bytes > PART_BYTES_MAX {
            packer.flush()?;
            continue;
        }
        if shared_bytes + packer.total_bytes > SHARED_BYTES_MAX {
            packer.send(std::mem::take(&mut shared))?;
            shared_bytes = 0;
        }
        shared_bytes += packer.total_bytes;
        shared.extend(packer.take());
    }
    packers.first().map_or(Ok(()), |packer| packer.send(shared))
}
