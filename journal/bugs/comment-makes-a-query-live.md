# A comment with `from live.NAME` hid all other tables

**Found by.** An independent tester (a model).

**How it showed.** A query with its old `FROM` commented out was told that there is no table `latest.load`.

**Cause.** The names were looked for in the raw text.

**Fix.** They are looked for in the parser's tokens, without comments and texts.

**Test.** `neither_a_comment_nor_a_text_names_a_table` in `crates/node/src/live/sql.rs`.

**Cost.** One more pass over each statement.
