# The test link capped TCP's window to another machine

**Found by** [cutting off a region on separate machines](../regions-on-machines.md).

**How it showed.** `bench` took 13.8 s for a proof at a notary 150 ms away that had room.

**Cause.** The link fixed each socket's receive buffer at 128 KB, so that loopback would hide little from it. That buffer also limits what TCP carries in a round trip. The product's own sockets have no such limit. Earlier figures for far sessions on separate machines may be too long for the same reason.

**Fix.** Only a loopback socket gets the fixed buffer. The same proof takes 8.8 s.

**What remains.** Between machines, the kernel now buffers more ahead of the link, so a notary sees a slow borrower later.

**Test.** `only_loopback_gets_a_fixed_window` in `tools/testbed`.
