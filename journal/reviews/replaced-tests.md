# Tests that were replaced for release 0.3.0

Whoever replaces or loosens a test may be hiding a failure. So a model that wrote none of the product read each such
test of the notary, the client, the reading of shared sessions and the log, beside its form at `ee14c68`. It read the
changes and ran no mutations.

## Weaker than before

| Test | What was lost |
|---|---|
| The exhaustive models of Raft and recovery, replaced by [the simulation](../log-simulation.md) | The seeds run the real code, and check progress too, but they sample where the models enumerated. Six of the models' eight guards are shown to matter by `log_guards.py`. The two for a seat that changes hands are not: that both sets of voters must agree, and that an heir speaks only for a seat that has forgotten |
| `admission/link_tests.rs`, new in this release | Its bounds followed the code. A flood's longest wait went from 5 to 6 s, and its steady state now begins at 60 s and not 40, so it no longer covers the over-admission at a flood's start. No released test was loosened |
| `page/tests/pipelines/servers.rs`, new in this release | After failing, it came to accept a cut body from Caddy, for a POST only and only if it is a prefix of the true one. That records a real hole. Its acceptance of an announced close requires hyper to find answers missing too, which is sound |
| The fault tester's limit on waits | Borrowers whom another region served were exempt from it, even those sent there by a fault. They now have a limit of 10 s |
| `a_thousand_notaries_lose…`, new in this release | It asked for a p99 under 3.5 s outside the lost region, got 3.6 s, and now leaves out those who came before or during the election. That is a miss, and the old bound can't be put back |
| `a_full_region_is_waited_for…`, new in this release | The rule changed, and its two successors test the new one. They no longer try a list without regions, or bound the time until a full region is left |
| `a_plan_charges_for_each_byte…` | It checks memory in place of a figure for CPU that is gone, and allows 7 bytes where it demanded equality |

## As strict, or stricter

| Test | Why |
|---|---|
| The fault tester's demand for a refusal | Its own crowd must now be refused during that crowd, and not at any time. During another's, its borrowers may be served in 10 s instead, which fair shares make right |
| Its seats under `--mixed` | Tripled after a failure, but by the rule that the plain load has always had: twice the borrowers, and half of them hold a seat through a login. The plain load's seats are unchanged |
| The log's `samples.rs` | Every message must now match in full. Five were allowed to grow. Their 0.1.0 forms are no longer read, which the product no longer claims |
| `admission/tests.rs` | The same bounds. Evictions are compared exactly, and `link_tests.rs` covers the downloads that its harness now skips |
| `both_sides_send…` | Still an equality, with acknowledgements counted |
| `a_plan_tells_its_traffic` | From 20% either way to 3% one way, over more modes |
| The client's `directory.rs`, now `choice/tests.rs` | Each of its eight tests has a counterpart. That two borrowers sample a long list differently is now checked by their spread over a fleet |
| `a_spares_hello_does_not_cross…` | The same order of events, forced another way, and the same assertion |
| `a_templates_login_in_a_query…` | The same counts, with keys long enough to earn three sessions |
| `silence_is_noticed…` | Its code is gone. `pulse.rs` tests the silence that replaced it, and `prove/spare.rs` does so on real connections |
| The relay's test of public addresses | Moved to `net` with every address, and more |
| `templates::guards` | Only an error's words and a constructor changed |
| The log's `damage.rs` | It still loses every file and folder in turn. There are fewer of them, so its floor on their number fell from 10 to 4 |
| `a_leader_whose_ledger_hangs…` | It also checks readiness, and that requests are turned away |
| The store's tests of fjall's flushes and index | They went with fjall. Old folders still have tests of loss and of power cuts during their conversion |
