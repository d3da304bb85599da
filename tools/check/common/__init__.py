"""The program as a user meets it, made-up input, the right answers, and test machines."""
