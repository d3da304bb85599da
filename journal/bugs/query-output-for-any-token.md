# A read token could fetch any query's output

**Found by.** Reading.

**How it showed.** A query's ID is in the list of jobs, and its output may have raw readings.

**Cause.** Every output needed only a read token.

**Fix.** A query's output is for the token that asked, and for admins.

**Test.** `api::a_querys_output_is_for_its_owner_and_admins`.

**Cost.** Nothing measurable.
