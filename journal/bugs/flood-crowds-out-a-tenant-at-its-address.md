# A flood gets a small tenant at its own address refused (open)

**Found by** a model that reran [an earlier case](flood-takes-the-reserve.md).

**How it shows.** Under `bandwidth_mbit = 50`, one tenant runs 30 loops, and another shares its address, as behind a proxy that isn't in `web.proxies`. Of
the second's 8 borrowers, 1 to 6 were refused once. All then got in, within 5.8 s.

**Cause.** At the flood's address a small tenant's claim is three fifths of the reserve. The flood's own borrowers earn up to half of it by waiting, and
on so narrow a link one session is more than the difference.

**Tried.** With a quarter for waiting, the small tenant was still refused, though later, and a flood of prepared sessions missed its goodput in
`fleet-sim`. We undid that.

**Fixed** by [the queue](../queue.md). Test: `a_flood_that_has_waited_long_crowds_out_no_small_tenant_at_its_address`.
