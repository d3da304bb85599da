# A segment that delivered late owned no keys

**Found by.** An independent tester (a model).

**How it showed.** A large segment's collectors were away for a window's first three rounds. The first result came after 159 s for a deadline of 60, and 26 MB of input took 65 MB of air.

**Cause.** Keys were dealt again only in the first two rounds, so all its rows crossed to other segments, uncoded. That work counted as urgent, so its queue was taken for stragglers, and each batch was asked of up to eight boxes.

**Fix.** Any round or job deals the keys again if the count has missed most of its input. Work is urgent only if its new input takes up to 5 s of each segment's air.

**Test.** `a_job_deals_the_keys_again_after_any_number_of_rounds_if_they_have_missed_most_of_its_input` in `crates/job/tests/waves/rounds.rs`.

**Cost.** The earlier rounds' work is lost then. A late segment with under half of the input still gets no keys after the second round.
