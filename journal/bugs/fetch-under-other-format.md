# `job fetch --output x.parquet` wrote CSV

**Found by.** An independent tester (a model).

**How it showed.** A CSV job was written under that name, without a word.

**Cause.** A stored output is copied as it is.

**Fix.** A name with the other format's ending is refused.

**Test.** `api::an_output_is_not_fetched_under_the_other_formats_name`.

**Cost.** Nothing measurable.
