# Clients without a token filled a box

**Found by.** An independent tester (a model).

**How it showed.** About 480 unfinished `PUT /roster` took a box past 1,000 MiB.

**Cause.** Each body was buffered, with no bound on their sum.

**Fix.** Bodies without a token share 32 MiB, and the oldest goes when that is full. Each role has 16 MiB. Headers have 32 KiB, and a PostgreSQL
message before login 16 KiB.

**Test.** `clients_without_a_token_make_room`, and `requests::long_requests_of_one_role_are_bounded_and_keep_no_other_out`.

**Cost.** Nothing measurable.
