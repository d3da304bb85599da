# An MQTT message got its pass of the repeated hour from others

**Found by.** An independent tester (a model).

**How it showed.** In a backlog, a message that came twice was stored as the hour's second pass. And one message in doubt cost all others their rows of that hour.

**Cause.** Messages share a write, whose local times were settled as one file's.

**Fix.** The collector marks each message's end with white space, which 0.6.0 passes over. A write that has a row in a repeated hour is read message by message.

**Test.** `no_message_gets_its_pass_of_a_repeated_hour_from_another` in `crates/xorcast/src/collect/folder.rs`.

**Cost.** Messages of one row each, under `'in_order'`, are now set aside in a backlog too, as they always were when they came one by one.
