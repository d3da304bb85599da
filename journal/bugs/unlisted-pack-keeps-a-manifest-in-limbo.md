# A manifest was neither repaired nor given up

**Found by** the service simulation, seed 1492, and for files by an independent tester (a model).

**How it showed.** After four of six disks were wiped, a box's spool waited for ever.

**Cause.** A box that was not among the keepers still had a pack, and reads its own. So the manifest was not lost. But repair asked only keepers, and no other box knew of that pack.

**Fix.** If repair fails for an object that is short, it asks the boxes that `write-off` would ask, and one that can read the object restores it.

**Test.** `an_object_that_only_an_unlisted_box_has_is_repaired_by_that_box`, and the seed. Seeds 688, 779, 826, 851 and 1337 waited for another reason: the simulator looked for pushed files on its spool's disk. Seeds 178, 273, 751, 772, 1145 and 1330 had shifted, and passed before these fixes.

**Cost.** A few calls for each failed repair.
