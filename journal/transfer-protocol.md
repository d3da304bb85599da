# The transfer protocol

**Chosen:** one datagram protocol for control and bulk, with no handshake, loss found by frame order, and XOR parity for
multicast. Today's figures are in [docs/network.md](../docs/internals/network.md), and pacing is in [flow-control](flow-control.md).

## The problem

A job makes about 200,000 transfers of a few kB between 400 boxes, most pairs of which have nothing else to say to each
other. Ingest and the shuffle need multicast. The segment has to be paced as a whole. QUIC has a handshake for each pair, no
multicast, and a congestion controller for each connection, so it could have carried only control traffic, beside a second
protocol. It was ruled out on those grounds and not measured.

## Bytes on a frame

A spray frame has 30 bytes of ours, 16 of them the cipher's tag, and carries 1,442 in 1,514 on the wire: 95.2%. The sender's
incarnation and whole counter, 20 bytes more, travel only until the receiver is known to have them.

The audience of a multicast frame is a 48-bit hash of box numbers, in the clear. It needs no shared list of members, and a
six-instruction socket filter applies it in the kernel. On a large segment it lets a few others in, so a multicall also lists
its boxes inside the message.

## No handshake, and no replay

A box that restarts has forgotten which frames it has seen. So each request names the incarnation that it is for, which the
roll call has spread beforehand. This also keeps a resent request from running in two incarnations. A caller with stale
news is greeted by the new incarnation, which states its age: if it is older than the call, the old one cannot have run it,
and the call goes on.

Incarnations are ordered by the clock, which a box may lose. One that seems older is believed once it answers a fresh
greeting.

## Repairing multicast

25 boxes each multicall 500 kB messages to the other 24, 100 MB in all. The table has MB of airtime, from `traffic --simulate
--segments 1 ingest`. Commit 73b8555 has the first two rows (`XORCAST_RIVAL=resend`, and its default).

| | No loss | 1% at each receiver | 10% |
|---|---|---|---|
| Resend what anyone lacks | 106.3 | 130.3 | 231.9 |
| Reed-Solomon, blocks of 256 | 106.3 | **109.9** | **125.4** |
| XOR of random halves, blocks of 256 | 106.2 | 112.3 | 127.4 |

Reed-Solomon won in simulation, where work takes no time, and was the first choice. With real processes at 1% loss it
delivered 50 to 57% of the link, against 90% simulated. I blamed the busy machine for a while. A profile showed a third of
all time in the decoder, whose cost is for the block however little is lost. Senders take turns, so their messages end
together, and every receiver then decoded dozens of blocks at once on the thread that also keeps the calendar. The first
decode also built tables, which took 20 ms and 2,400 page faults.

XOR parity needs about two spare frames a block, and its work grows with the loss. Real processes then delivered 86 to 87%
at 1% loss (72% in their first two seconds) and 74% at 10%. Under 24 fragments, plain resends are used.

## Multicast has no window

A multicall is sent whether or not its receivers have room, and each receiver sets aside the whole message at its first frame.
Placing a sort's 1.2 GB, 16 boxes each had up to eight objects of 4 MiB under way, in turns, against 96 MiB of room. Receivers
admitted different ones. Puts ended with the keepers that were quick, a reducer held 20% of its rows where r=8 should give
50%, and XOR gained 1.5 in place of 7. A slow disk was blamed first, but a tmpfs did the same. In simulation, 8 boxes with
six such messages each took 1.49 times their bytes in airtime.

Asking receivers for room first was thought through and not built: those that agree hold memory while others refuse,
and senders that are refused return all at once. A bound needs no agreement. A box now sends its long multicasts one after
another, and objects have 2 MiB, so a cell has 64 MiB under way at most, and whatever is being repaired. The same simulation
takes under 1.065 times.

## Finding losses

A status names the newest frame that its sender has seen. Whatever was sent before that and is still wanted is lost. Timers
only ever send a poll, so a wrong timeout costs 70 bytes, and there is no estimate of the round trip to go stale while a
box is paused. The first three polls are quiet: a callee that is at work ignores them. A short reply is not acknowledged.

## Health

Heartbeats from all to all would wake each of 1,000 boxes 240 times a second, and cost 1.6 million decryptions a second on
a segment of 400. That was calculated, not built. With a roll call, a box wakes five times a second, and the monitor chases
only those that do not answer, which is what lets 10% loss pass without alarms.

Timeouts run on a clock that stops while the box is kept from running, so a box that wakes has no one to blame. Of two
monitors, the one with more recent followers stays, which keeps a healed or woken one from spreading its old view.

A box behind an inbound firewall hears no monitor, becomes one and finds everyone down. On real UDP that took its segment
with it. Refusing a roll call that has no followers and lists the listener as down was half a cure: in simulation, other
segments still believed the box's summary 0.59 s after the fault, and whoever heard it took it to be up. So every frame
now has a bit that says that its sender has heard no one for 320 ms, and such a frame is no sign of life.

A slow box under full multicast fell behind and answered its roll call too late. Control frames now overtake bulk
that has waited 50 ms. That was not enough on a saturated machine: boxes stopped for 90 ms in every 100 got about 3 ms of the
rest, against the 8 that they needed, and were still seen as down now and then while the burst lasted. Under sprays they stay up.
