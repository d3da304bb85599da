# Unfinished requests took every connection

**Found by.** An independent tester (a model).

**How it showed.** 2,048 of them, without a token, left `/health` unanswered.

**Cause.** Only headers had a time limit, and a full box accepted nobody.

**Fix.** A body that stops for 30 s fails. A full box closes the oldest connection that has shown no token. Keepalive finds a vanished client in two
minutes.

**Test.** `a_body_or_an_answer_may_be_slow_but_not_stop`, and `clients_without_a_token_make_room`.

**Cost.** Nothing measurable.
