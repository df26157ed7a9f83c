# The client's retries as a state machine

## The problem

`Fetch::run` raced a session against a survey, a rehearsal and a spare, and the rules lay in the order of its `race`s. That had three costs.

- Seventeen of the client's files imported each other in a circle.
- A rule could be tested only through real notaries, at 5 to 20 s a test. Those on a real clock failed when a busy machine paused a notary for a second, which rightly costs a session.
- `fleet-sim` had its own copy of the rules for hellos, failures and the end of a login. It had no spares, and no limit on lost sessions.

## Options

| Option | Gains | Why, or why not |
|---|---|---|
| Keep `async`, put the session behind a trait, and run it on a paused runtime | The least new code, in straight lines | Not built. Which future is dropped when stays implicit, and a dropped permit is what charges a login. The simulator would need a task for each borrower |
| One flat enum of states | One `match` | Not built. A session, its spare's search and a lookup run at once, so the states multiply |
| Small machines that run each other, over one shared state | Each file has one decision. Every cancellation is an action | Chosen |

Each part has a `step` that returns `Poll`, so `ready!` and `?` read much like the old `await`s. A part asks for its deadline anew at every step, so no timer is ever cancelled. The cost is length: about 2,000 lines for the machine and 1,000 for its driver, where the rules and their I/O took about 1,300.

Three things stay outside. The deadlines of a session's own steps are with those steps. A `Budget` is shared by several machines, so a machine asks for a `Permit` and passes it on in the action that needs it. A relay is chosen below the `Platform`, for each connection.

## What went wrong

- **Cancelling must be immediate.** `FuturesUnordered` drops an aborted future only at its next poll, so the machine could have read the budget before the permit was charged. The driver keeps its futures in a map.
- **A lookup fell behind a spare.** Both begin at the first late heartbeat. The driver looked at its timer before the session's request, so the spare took the only other notary's turn. One of 226 tests on real processes noticed.
- **A caller stopped compiling.** To check that a future is `Send`, rustc follows its type 128 levels deep. `bench` needed 120 before and 129 after. A `Box::pin` costs three levels, and removing needless ones brought it back to 120.
- **A wrong guess:** we expected spares to break `fleet-sim`'s scenarios near capacity. All fifteen hold with their limits unchanged.

## A relay's health

It was written three times: in the client, in the npm package's sockets and in the fault tester. Now a platform reports counts, and `server/relay.rs` decides. One thing differs: a relay is judged only while its connection is read or a POST waits for its heartbeat. The 9 s still count from the last look that found a new message.

## Tests

`machine/tests` drives the machine on a model. At every action it checks that no POST leaves twice, that every lost session is charged and the limit holds, that hints and bans bind, and that no hello or permit is dropped. 4,000 seeded scenes take 4 s unoptimised. Of twelve faults planted in the machine, the first tests caught eleven. The twelfth, a spare that ignores a lookup's refusal, got a scene of its own.

| Old test | New test, in `crates/client/src` |
|---|---|
| `prove/ready.rs`: `a_session_that_lapses_costs_the_login_nothing_and_only_three_are_wasted` | `machine/tests/logins.rs`: `a_form_that_is_submitted_without_end_…` |
| `prove/ready.rs`: `a_borrower_waits_for_room_once_from_the_end_of_its_login` | `logins.rs`: `a_borrower_waits_for_room_once_and_insists_…`, which also bounds the wait from above |
| `prove/choice.rs`: `a_cold_process_goes_to_the_near_region_…` | `retries.rs`: `a_cold_borrower_goes_to_the_near_region_…`, with 100 draws in place of 10 |
| `prove/failover.rs`: `a_dead_or_silent_address_holds_up_the_next_…` | The same name in `retries.rs`. Its real proof stays, as `dead_and_silent_addresses_are_passed_over` |
| `prove/recovery.rs`: `a_notary_that_has_come_back_is_dialled_again_…` | The same name in `retries.rs` |
| `prove/sick.rs`: `a_session_that_is_being_prepared_leaves_…`, `a_borrower_whose_own_link_is_slow_…` | The same names in `spares.rs` |
| `prove/spare.rs`: `a_notary_caught_in_a_spare_…` | The same name in `spares.rs` |
| `web/test/sick.test.ts`: a notary that is down, hung or slow | `spares.rs`: `a_notary_that_is_down_hung_or_slow_at_any_point_is_outlived`, at four points in place of one |
| The same for a relay | `server/tests.rs`, and `spares.rs`: `a_silent_relay_gets_a_spare_…`. The npm package also has a relay freeze and die on real sockets |

The library's tests of ready, prepared and caught sessions still use real notaries, but with the client's clock stopped.

**Not moved:** tests of the command and of the npm package that expect one attempt at a lone notary. They test a bank's mode or an option, so they need the real program and its real clock. A notary that stalls for over a second would still fail them.
