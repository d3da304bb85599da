"""A shortened day of scheduled windows."""
