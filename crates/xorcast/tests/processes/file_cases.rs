//! Files as users save them give the same bytes under `reference` and `run`.
