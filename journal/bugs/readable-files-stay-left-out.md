# Files that are back stay left out

**Found by** an independent tester (a model).

**How it showed.** A segment lost its disks, and got older ones that had some of its files. A query read 601 kW, and the window's result kept 1 kW.

**Cause.** The leader keeps one witness for all unreadable objects of a cell, and asked again only about that. It was lost for good.

**Fix.** Each recheck also asks the keepers that lacked them about 200 of the others, in turn. One that any of them has again is no longer called unreadable.

To keep each object's description would take 100 MB at the limit. To forget the findings now and then would cost a failed job each time.

**Test.** `an_object_that_is_back_is_readable_though_another_of_its_cell_is_lost`.

**Cost.** Up to 200 IDs to each of those keepers every 3 s, while anything is unreadable.
