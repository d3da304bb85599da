# XOR in sparse rounds

## The problem

With a reading a minute, XOR gained 1.97 at r=5, where the design allows 4. A group is five batches of the cell's 625, and pays only if all five have about as much for their receivers.
A minute's files have about 110 chunks, so most groups have one. A large feeder's minute also goes to one owner, and only several minutes even that out.

## Options

| Way | Verdict |
|---|---|
| Fewer batches | No design of 25 boxes gains 4 with fewer than 625 |
| Place a minute's chunks on batches that pair up | A group needs a batch of each of its receivers, so all 25 owners need all batches filled |
| Smaller chunks | A stream would be one run or none, as uneven as before, and stored files would grow |
| Carry what does not pair up into the next wave | A layer would be half delivered, and no slot could be reduced until the rest came. Not built |
| Fewer, larger rounds | **Built.** While time is plentiful, a round waits for half of it. A window has rounds after 1, 8, 11, 12, 13 and 14 files |
| No wave for a layer with fewer chunks than batches, if it was overheard | **Built.** Every box has mapped those rows anyway |

## What they gain

`xorcast-sim main-job --segments 2 --file-gap 60 --windows 2`, one run each. The figures are of the second window, and both answers were checked. There was no round after 12 files then.

| | Rounds | Waves deliver | They send | Gain | All shuffled bytes | From the close |
|---|---|---|---|---|---|---|
| A coded round each minute | 14 | 65.5 MB | 35.8 MB | 1.83 | 48.4 MB | 1.61 s |
| Both changes | 5 | 33.1 MB | 11.4 MB | 2.90 | 24.1 MB | 1.61 s |

Plain waves would send what the coded ones deliver. The one wave that is left has seven files of each box, so 2.90 is the larger round's doing. It saves 6.7 MB against seven small waves.
The other 17.7 MB are saved by overhearing, and not by XOR. The aim of 3.5 is missed, and real files were not measured.

The price is that the first reader of [live results](live-results.md) may wait for a round of seven files: 4.2 s here, against 0.9. While somebody reads them, a round still follows each delivery.

**Wrong guess: that halving suits every window.** On 2,000 boxes it left a hurried window [without a round for 61 s](rounds-without-a-barrier.md#on-2000-real-boxes), and a simulated storm with a backlog failed with it.
So rounds are put off only while the close is four minutes away, and sixty times what the last round took.
