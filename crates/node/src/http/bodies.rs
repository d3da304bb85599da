//! Bounds the memory of the requests that a box holds. Each role has its own share, so no token can shut out a stronger one.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::Method;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Role;
use crate::Error;

const SHARE_BYTES: usize = 16 << 20;
/// A request of this size is always taken.
const FREE_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub(super) struct Bodies([Arc<Semaphore>; 3]);

/// Lasts until the request has been answered, since its text is held for that long.
pub(super) type Charge = Arc<Mutex<Option<OwnedSemaphorePermit>>>;

impl Bodies {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Arc::new(Semaphore::new(SHARE_BYTES))))
    }

    /// Bytes count as they arrive, so that a length which is only announced takes nothing. An upload goes to the disk.
    pub fn charge(&self, request: Request, role: Role) -> (Request, Charge) {
        let charge = Charge::default();
        if request.method() == Method::PUT {
            return (request, charge);
        }
        let (share, held, mut total) = (self.0[role as usize].clone(), charge.clone(), 0);
        let count = move |piece: Result<Bytes, axum::Error>| {
            let piece = piece.map_err(Error::unavailable)?;
            total += piece.len();
            if total > FREE_BYTES {
                let full = |_| Error::unavailable("this box holds too many long requests: ask again");
                let mut permit = share.clone().try_acquire_many_owned(piece.len() as u32).map_err(full)?;
                let mut held = held.lock();
                held.take().into_iter().for_each(|earlier| permit.merge(earlier));
                *held = Some(permit);
            }
            Ok::<_, Error>(piece)
        };
        (request.map(|body| Body::from_stream(body.into_data_stream().map(count))), charge)
    }
}
