//! Gives a test a network of its own, so that no other test's box can take the port of one that it has killed.

use std::cell::Cell;
use std::process::Command;

thread_local!(static IS_ISOLATED: Cell<bool> = const { Cell::new(false) });

/// The threads and processes that it starts from now on are inside too. Without root, tests share the machine's network.
#[expect(unsafe_code)]
pub fn isolate_this_thread() {
    // SAFETY: the call takes no pointer, and with this flag leaves memory and open files alone.
    if !IS_ISOLATED.replace(true) && unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0 {
        assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().expect("this needs iproute2").success());
    }
}
