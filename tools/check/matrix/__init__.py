"""Aimed faults, each on a new cluster of 2 x 25 boxes."""
