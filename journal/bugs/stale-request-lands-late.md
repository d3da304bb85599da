# A request was carried out long after its client had left

**Found by.** Reading, and then a run.

**How it showed.** A box was paused while a client sent `job cancel` or `withdraw` and hung up, as the command line does once another box has
answered. When the box went on, it cancelled the job at the first try, and withdrew the file at the fourth or fifth.

**Cause.** The box began a request before it had looked whether the connection was closed.

**Fix.** A request starts only after the runtime has polled its sockets.

**Test.** `api::a_request_whose_client_left_while_the_box_stood_still_is_not_carried_out`.

**Cost.** Nothing measurable.

**Tried.** Not built: a key in each request, by which the log would know a repeat. It would also cover a box that stops between reading a request and
proposing it.
