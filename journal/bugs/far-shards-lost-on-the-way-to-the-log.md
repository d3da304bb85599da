# A file was acknowledged after its far shards had been lost

**Found by.** Reading the fix for [reused files](reused-file-lacks-its-far-shards.md), which mended one of four places.

**How it showed.** In a table with `survive = 'segment'`, a file was acknowledged with no shard on another segment, until the next survey:

- if the far keepers lost their packs between the put and the listing;
- if it was staged for a load, and lost them while it waited. On real processes, that file could not be read once its segment had died.

By the code, an earlier copy that had lost them could also stand for a file that came again. That was not shown.

**Cause.** Three loops gathered keepers' words, each with a rule of its own. Only that for reused files knew of far shards. The repair of a slow file did not either, so it could place an object anew with none.

**Fix.** One loop (`Hearing`) and one statement of what a put gives (`Promise`), in `crates/vault/src/confirm.rs`. Other segments must confirm k shards, and no keeper that lacks its pack may cost a spare.
A volume that is to replace outputs is judged by its put's promise in the same way.

**Test.** `crates/node/tests/node/far_shards.rs` has the three cases. The volume's has no test.

**Cost.** Such a file waits for k far keepers' answers after its listing, for up to 5 s. It is stored anew if they are down. Other tables pay nothing.
