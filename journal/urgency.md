# Urgent bulk goes first

## The problem

A box sent its multicasts one after another, and every busy box got an equal slot. So a live file behind backlogs on 25 boxes got a 25th of the air, after all that its own box had queued.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who says it | An argument of each call | Not built. Every layer between a job and its calls would carry it, and every request for its handler |
| | **A value of the task, which goes with each call** | Chosen. A spawned task must be given it |
| Where it travels | The header | It has one free value, and 0.7.0 drops unknown ones |
| | **The call's number, modulo 3** | Chosen. Every frame has it, and 0.7.0 takes any rising numbers. Its own say nothing, so callees wait for the upgrade to be finalized |
| Between boxes | Shorter slots | At 20 Mbit/s and below, slots already have their least length |
| | **Claiming less often** | Chosen. A claim ends in one more byte if its box has work beyond the slot. 0.7.0 ignores it |

## What each change gains

In `net/tests/link/urgency.rs`, 25 boxes each keep eight multicalls of 200 kB going, and one box sends what takes 2.1 to 2.3 s alone. These are seconds, at 20 Mbit/s.

| | A multicall | A spray | A reply to another segment | A pull from one |
|---|---|---|---|---|
| No urgency | 71.6 | 19.9 | 55.9 | 89.7 |
| The rest gets an eighth, on the box and on the segment | 3.3 | 3.2 | 4.1 | 10.2 |
| An urgent box leaves no room for the turns of those that yield | 3.0 | 3.0 | 5.1 | 3.1 |
| A message that waits for credit counts as more work, and the rest gets a twelfth | 2.7 | 2.7 | 2.7 | 2.9 |
| Those that yield come back at random times | 2.7 | 2.7 | 2.7 | 2.8 |

At 2 Mbit/s they take 2.8 to 3.9 s, for 53 to 220. With all 25 boxes urgent they take 2.3 to 2.5 s. The backlog keeps 7 or 8% of the air meanwhile.
When all that yield came back together, a lone urgent box got 53 to 72% of the air, by chance. It now gets 81%.

The wrong guess was that a claim need only tell what can be sent now. Between two grants of credit that is nothing, so the others filled the calendar, which delayed the next grant.

A claim that always had one or two more bytes made ingest at 1 Mbit/s take 22.7 s for 21.7. So the byte is left out when there is no more work.

What is urgent still waits for the slots that are booked when it begins: one round, of 40 ms at 20 Mbit/s.

## A wire that is slower than its share

The new byte made that test fail, with 3,353 drops. It had passed by its timing: of 12 other moments to begin, 4 failed too. A full queue drops claims and hides how far the boxes are over, so they took over a second to slow down.
The lasting part of their correction now grows twice as fast while claims are 35 ms late. Of 30 moments, one had 20 drops and the rest none. The test runs 12.
