# A CI that can be run twice

CI took 3,582 s, since nearly every step waited for the last, and most wait on clocks. It now has three phases, and prints each step's time.

| Phase | Side by side |
|---|---|
| `build` | The tests' build, clippy in a target folder of its own, the installs and the linters |
| `tests` | `cargo test`, and four lanes of the Python checks, the console's tests and the next release's build. Each has a network namespace |
| `deadlines` | The drill, the service check and the fault matrix, each on eight cores of its own |

A failed step no longer ends the run, so one run shows every failure.

| Not done | Why |
|---|---|
| nextest, or the test binaries side by side | The simulations fill every core, and would run beside the process tests, which have real clocks. Those are also half of `cargo test`'s time |
| Building the program before the tests | Its last three crates leave most cores idle, which the tests' builds fill |

The island test's chance failure was [a bug of the product](bugs/live-shares-stay-unknown.md). The service check's little slack is not mended: a new leader still begins a job at its first stage.
