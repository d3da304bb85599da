# Undoing a named source's withdrawal failed

**Found by.** An independent tester (a model).

**How it showed.** The advice that followed put all its rows into one window.

**Cause.** The push became a file of `.ingest`.

**Fix.** Such a push is refused, with the steps that work. It stays in doubt until it is kept, since a failover looks the same.

**Test.** `tombstones::a_push_that_would_undo_the_withdrawal_of_a_named_source_must_name_it` of `input`.

**Cost.** None.
