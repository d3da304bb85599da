"""Concurrent clients are recorded while boxes fail, and the record is judged."""
