# Slow queries stopped a box from taking readings

**Found by.** An independent tester (a model).

**How it showed.** On a grid without a schedule, no write was answered while two self-joins ran.

**Cause.** Such jobs ran on the threads that read files.

**Fix.** Intake has threads of its own.

**Test.** `crates/model/src/cpu.rs`: `neither_a_job_nor_a_slow_write_holds_up_intake_or_brief_work`.

**Cost.** Intake and the first schedule now share the cores, where they took turns.

**Tried.** Running every such job in the background was weighed. It would change how all of them yield, and leave a slow schedule free to do the same harm.
