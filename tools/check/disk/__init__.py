"""Real file systems that fill up or lose power."""
