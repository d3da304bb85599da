# What counts as lost

`margin` is a lower bound from one box's view. Acknowledgements rest on it, so it stays. But nothing may be given up on it.

| Question | Answer | Who asks |
|---|---|---|
| Can no read succeed? | `may_be_readable`, an upper bound that costs nothing | All, first |
| Do keepers have every chunk whole? | `whole_on_keepers`: each reads and checks its own, and sends only numbers | Surveys, schedules and islands |
| Has a read failed everywhere? | `unreadable`: a box of each segment tries | `write-off`, lost manifests and restores |

| Other way | Why not |
|---|---|
| Real reads in surveys too | After the loss of a few boxes, each survey would move a day of their segment's input |
| Count lean packs' copies in `margin` | Voters and small flash leave them out, so files would be acknowledged on copies that are not there |
| Unlist a lost result | Its disks may come back |
