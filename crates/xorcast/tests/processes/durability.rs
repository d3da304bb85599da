//! Health and repair rest on what keepers confirm.
