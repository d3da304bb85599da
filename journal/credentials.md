# Getting new keys to 399 boxes, and not to the 400th

The link has one key for the whole grid, because a multicast frame must open on many boxes. So revoking a box means
replacing that key everywhere else, while the thief may be on the wire and a dozen boxes are away. At first every box had
copies of the same four files, and a change meant copying them again and restarting.

Only the chosen design was built. The others fell to argument.

| Option | Why not |
|---|---|
| The new key as a setting in the log | The log travels under the old key, so the thief reads it. Sealing it to each box mends that, but a box that slept through the change can no longer reach the log. It also fails when there is no leader, and the thief can write to the log |
| Push files over the API, with the admin token | Clients ask any box, so the stolen one has seen that token. It also has the API's private key, and could pose as the box being updated |
| Copy files by SSH, and signal a reload | It works, but a box that is away needs a person later, and three steps must be run in order on 400 machines |
| A key for each pair of boxes | Multicast still needs a shared one |
| **A roster, signed by the operator and sealed to each box** | Chosen |

The roster needs no trusted channel: it is signed (Ed25519), its contents are encrypted under a fresh key, and that key is
encrypted under each listed box's own secret. So any box can hand it to any other over HTTPS with no token and no check of
the certificate, which is just what a box with stale keys needs. A push is answered with an HMAC under the box's secret,
so that nobody else can say "done" for it.

The boxes' secrets are symmetric, and derived from the operator's. Public keys would spare the operator from knowing them,
but the operator makes each box's file anyway, and `ring` has no static X25519 keys.

One TLS key serves all boxes. A key for each would limit a thief to one address, but the thief has the link's key until
the same moment, and every roster would carry 400 keys and certificates. As it is, a roster for 400 boxes has 25 kB, and
`cluster init` takes 0.9 s.

**Three rosters for one rotation.** Accept the new key, send with it, drop the old. Boxes that are one step apart hear
each other. All three took 0.4 s and 0.6 s on 15 boxes, in two drills that revoked the leader. No window was late.

**What a backup can undo.** An old copy of the operator's folder lists the revoked box, and could sign it back in. So every
command first asks the boxes for a newer roster, and numbers of boxes are never used twice. For the same reason the state
is one file, written before any box hears of a change: a crash between two files must not leave a list that has the box
and a key that it lacks.

**A revocation must not be refused.** With the default s, a small grid has exactly 2s + 1 boxes, and the check of the
configuration would have rejected losing one. `revoke` lowers s instead. `drain` does refuse.

**Draining moves nothing first.** What a box stores outlives any s boxes, so it can just leave, provided none of that margin
is used up. `drain` checks that, and waits for the usual repair. The margin is s - 1 meanwhile.

## What testing the doctor found

To see what the doctor would say, UDP towards one box was dropped, as an inbound firewall rule would. It reported ten lines
of boxes that could not hear each other, and it was right: the whole segment was down. The deaf box was the segment's
monitor. It kept calling the roll, heard no answer, declared everyone down, and was believed. Every simulated fault had cut
both directions, so none had shown it. Now no box follows a monitor that has no followers and calls the listener down. With
the leader deaf, and then the first box of the other segment, a job of 3e7 rows took 3 s and 4 s from the command line.

## Default kernel settings

The test machine allows socket buffers of 4 MiB, twenty times the default, so passing there proved little. With the
requests clamped to 208 KiB by a preloaded library, that job took 2.4 s twice on 2 x 8 boxes, against 2.5 s and 2.7 s
without, and needed no repairs either way.

## The drill

[The drill](../docs/operations/deployment.md#the-drill) runs 2 x 8 real boxes through restarts, power cuts and a revocation.
With the packaged program, and socket buffers held to the kernel's default of 208 KiB, all 14 windows were final and right.
Seven had a provisional result first. From a close to the first result took 1.1 s at the median and 3.1 s at worst, and
`cluster revoke` 0.1 s. That is one run, as root, at commit e83e444, on 32 virtual cores that other work kept full.

## Left open

A box that is cut off from all others keeps the old keys, and a thief on its segment can read from it. Keys that expire
would close that, at the price of a grid that stops when its operator is on leave.

## Trials under systemd and on ARM

In a Debian 12 virtual machine, one box of three ran from an earlier
release's package. It took another user's files, and gave final results after a kill and after a reinstallation.
`systemd-analyze verify` accepts the unit, and `systemd-analyze security` gives it 1.6.

An earlier release passed `cargo check` for aarch64, and its program was run under QEMU. Its
reference run gave the same bytes as x86-64's, for the main job, seven other queries on 700,000 readings and a query of
float aggregates. In an emulated segment of four boxes of each kind, five queries were right and no stream was rejected,
though the slow emulated boxes were left out of many waves. QEMU 7.2 cannot set the multicast socket options, so real
UDP on ARM is untested, as is speed. For 32-bit ARM (`armv7-unknown-linux-gnueabihf`), the program passed `cargo check` and has never been run.
