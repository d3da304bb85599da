"""Senders, a broker and loads, while all of them and the boxes fail."""
