//! Charges each box for its tasks. A task belongs to the box that spawned it.

use std::cell::RefCell;
use std::sync::Arc;

use futures::FutureExt;
use rustc_hash::FxHashMap;
use tokio::runtime::Builder;
use tokio::task::Id;
use xorcast_model::processor::{self, Priority, Processor};
use xorcast_net::sim::Handler;

// journal/charging-for-processors.md says where these come from.
/// Running a task until it next waits.
const POLL_NS: u64 = 10_000;
/// On top of that, if the box was asleep.
const WAKE_NS: u64 = 60_000;

thread_local! {
    static OWNERS: RefCell<FxHashMap<Id, Arc<Processor>>> = RefCell::default();
}

pub fn charge_for_tasks(runtime: &mut Builder) {
    runtime
        .on_task_spawn(|task| OWNERS.with_borrow_mut(|all| all.extend(Processor::current().map(|it| (task.id(), it)))))
        .on_task_terminate(|task| _ = OWNERS.with_borrow_mut(|all| all.remove(&task.id())))
        .on_before_task_poll(|task| {
            let owner = OWNERS.with_borrow(|all| all.get(&task.id()).cloned());
            owner.as_ref().inspect(|it| it.charge(Priority::Tasks, POLL_NS + if it.is_idle() { WAKE_NS } else { 0 }));
            Processor::set_current(owner);
        })
        .on_after_task_poll(|_| _ = Processor::set_current(None));
}

/// A request waits for the box's other tasks.
pub fn in_turn(handler: Handler) -> Handler {
    Arc::new(move |from, request| {
        let handler = handler.clone();
        processor::turn().then(move |()| handler(from, request)).boxed()
    })
}
