"""Tests the program from outside, with real processes. See README.md."""
