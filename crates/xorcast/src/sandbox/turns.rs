//! A lock for which kinds of work take turns, however many of one kind are waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{Mutex, MutexGuard, OwnedMutexGuard};

#[derive(Default)]
pub struct Turns<T> {
    /// Only the first of each kind queues for the value.
    kinds: parking_lot::Mutex<BTreeMap<&'static str, Arc<Mutex<()>>>>,
    value: Mutex<T>,
}

impl<T> Turns<T> {
    pub async fn take(&self, kind: &'static str) -> (MutexGuard<'_, T>, OwnedMutexGuard<()>) {
        let own_kind = self.kinds.lock().entry(kind).or_default().clone();
        let first = own_kind.lock_owned().await;
        (self.value.lock().await, first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_of_one_kind_costs_another_one_turn() {
        let turns = Turns::<Vec<&str>>::default();
        let work = async |kind| {
            let (mut order, _turn) = turns.take(kind).await;
            order.push(kind);
            tokio::task::yield_now().await;
        };
        futures::future::join_all(["flood"; 9].into_iter().chain(["other"]).map(work)).await;
        assert_eq!(turns.value.lock().await[1], "other");
    }
}
