"""The same for a grid in service, with collectors, a schedule and analysts."""
