//! Bounds the memory of the requests and answers that a box holds. Each role has its own share, so no token can shut out a stronger one.

use std::sync::Arc;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::http::Method;
use axum::response::Response;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Role;
use crate::Error;

pub(super) const SHARE_BYTES: usize = 16 << 20;
const ANSWERS_SHARE_BYTES: usize = 32 << 20;
/// A request or an answer of this size always passes.
const FREE_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub(super) struct Bodies {
    requests: [Arc<Semaphore>; 4],
    answers: [Arc<Semaphore>; 4],
}

/// Lasts until the request has been answered, since its text is held for that long.
pub(super) type Charge = Arc<Mutex<Option<OwnedSemaphorePermit>>>;

struct Charged {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Bodies {
    pub fn new() -> Self {
        let shares = |bytes| std::array::from_fn(|_| Arc::new(Semaphore::new(bytes)));
        Self { requests: shares(SHARE_BYTES), answers: shares(ANSWERS_SHARE_BYTES) }
    }

    /// For an answer that is whole in memory. It counts until its last byte has left.
    pub async fn charge_answer(&self, response: Response, role: Role) -> Result<Response, Error> {
        let (head, body) = response.into_parts();
        let mut bytes = to_bytes(body, usize::MAX).await.map_err(Error::unavailable)?;
        if bytes.len() > FREE_BYTES {
            let share = self.answers[role as usize].clone();
            let permit = share.try_acquire_many_owned(bytes.len().min(ANSWERS_SHARE_BYTES) as u32);
            let _permit =
                permit.map_err(|_| Error::unavailable("this box holds too many unread answers: ask again"))?;
            bytes = Bytes::from_owner(Charged { bytes, _permit });
        }
        Ok(Response::from_parts(head, bytes.into()))
    }

    /// Bytes count as they arrive, so that a length which is only announced takes nothing. An upload goes to the disk.
    pub fn charge(&self, request: Request, role: Role) -> (Request, Charge) {
        let charge = Charge::default();
        if request.method() == Method::PUT {
            return (request, charge);
        }
        let (share, held, mut total) = (self.requests[role as usize].clone(), charge.clone(), 0);
        let count = move |piece: Result<Bytes, axum::Error>| {
            let piece = piece.map_err(Error::unavailable)?;
            total += piece.len();
            // One that could never fit is refused by its handler, for good.
            if total > FREE_BYTES && total <= SHARE_BYTES {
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
