"""Standing jobs, revisions and tables of results, from outside."""
