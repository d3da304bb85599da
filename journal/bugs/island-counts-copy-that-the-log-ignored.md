# An island counted a copy that the log had ignored

**Found by.** An independent tester (a model).

**How it showed.** A live result had 507 kW for 7.

**Cause.** The log accepted a whole push of a spooled file without listing it. The box noted it for islands under the window that the push named.

**Fix.** The log has the box split such a push by time. So what a box notes is what the log lists.

**Test.** `readings::a_push_of_a_file_that_goes_by_time_is_not_taken_for_one_window` of `input`.

**Cost.** Such a push is parsed twice.
