# Repair never ended beside a read-only disk

**Found by.** An independent tester (a model).

**How it showed.** With one box dead and another's file system aborted, all objects stayed short, and were fetched again every 5 s.

**Cause.** The survey called the box silent, since it could not list its packs. A restore asked it again, and it answered with its old pack.

**Fix.** A box that cannot list its packs also refuses to be listed for one.

**Test.** `a_repair_does_not_list_a_box_whose_disk_has_become_read_only` in `crates/vault/tests/vault/confirm.rs`.

**Cost.** Nothing measurable.
