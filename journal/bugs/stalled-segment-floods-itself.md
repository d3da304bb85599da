# A segment whose boxes all stalled flooded its own queue

**Found by.** A simulation of a segment that is short of processor time, written to count what it sends besides its work.

**How it showed.** 25 boxes that stopped together for 67 ms in every 100 lost 500 to 1,000 frames to their queue while they multicalled 4.5 MB. Repairs, statuses and trials of multicast added up to 3 MB. With stops of 200 ms in 300 it was 7 MB.

**Cause.** A box counted a neighbour as done once claims from 20 ms after that one's slot had come. After a common stall the first new claim said so of all. Each box then saw five senders in place of 25, and took a slot five times too long.
A claim on each side of a stall also looked like several that had asked for news in vain, which starts a trial.

**Fix.** A neighbour that has more to send is expected for a round longer, and one silence of all does not count against five or more such. A trial takes four claims without news.

**Test.** `a_segment_whose_boxes_all_stall_does_not_flood_itself`, in the link's tests. Over its twelve cases, the other frames came to 1.5 times the files before, and 0.3 now.

**Cost.** The share of a sender that dies or stalls alone stays unused for 40 ms more. **It is not all gone:** the slots that fell due during a stall are still used at once, and stops of 200 ms still cost 650 to 1,750 drops.

**Failed attempts.** Giving up a slot that opens late left almost no drops, but took 20 to 60% longer where the stops were 33 ms, and a lone slow box would never send. Booking it again took up to 20% longer, and halved the drops. Beginning anew with small slots changed nothing.
Excusing the silence of any number made some short calls wait 10 ms for a sender that had ended.
Starting no trial after a long queue halved the worst cases, but a thin wire is then never tried, and it was taken out.
