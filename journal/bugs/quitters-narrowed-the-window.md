# One tenant's abandoned downloads kept the others out

**Seen.** In simulation, on an unstated link with room for all. One tenant began two slow downloads a second and gave each up after 0.5 to 20 s. Of another's 540 borrowers at 10 Mbit/s, 242 to 430 were refused.

**Cause.** Downloads that are given up count as a sign of a full link, and narrowed the one window that all tenants share. Anyone with a ticket can give downloads up.

**Fix.** Losses narrow only their own tenant's window. The shared one goes by pace alone. None of the 540 is refused now.

**Cost.** On a link that really stalls, each tenant must lose three sessions before it is held back. One tenant's burst on real processes, as in [link-window.md](../link-window.md), failed nobody: it lost 38 sessions against 28 before, and 6 against 3 with `--mtu 1500`, in one run each. We didn't run several tenants on real TCP.

**Left.** One borrower who keeps giving up can still narrow its own tenant's window. While any tenant's window is full, the notary's load says so to all.
