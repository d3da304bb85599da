# Empty results stayed final after their load was withdrawn

**Found by.** An independent tester (a model).

**How it showed.** The days between the rows of a withdrawn file were still served as final, with nothing in them.

**Cause.** A result was judged only by its content, which was empty before and after.

**Fix.** Such a result is void until a load or an operator vouches for its window again (`input/src/withdrawn_loads.rs`).

**Test.** `lost_input::an_empty_result_is_void_while_the_load_that_vouched_for_it_is_withdrawn` of `book`.
