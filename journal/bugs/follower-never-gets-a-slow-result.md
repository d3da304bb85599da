# A follower never got a result that took its box over a minute to fetch

**Found by.** An independent tester (a model). 0.8.0 has it too.

**How it showed.** At 1 Mbit/s, a result of 14 MB had not come after 420 s, while the attempts filled every segment. No later window could come either.

**Cause.** `/v1/result/rows` begins its answer only when it has fetched and converted all. The client gave that 60 s, and then asked another box, which began from nothing.

**Fix.** When a box has run out of time, the next gets eight times as long, up to eight and a half hours (`xorcast/src/client/queries.rs`). The export of a job's input shares this.

**Not chosen.** One long wait would keep a follower at a box whose disk hangs, since a token that only reads gets no trial of the disk.

**Test.** `a_download_comes_though_every_box_needs_minutes_to_begin_it` in that file.

**Cost.** Such a result wastes its first minute, and nine if it takes over eight. A second stuck box in a row holds a follower up for eight minutes.
