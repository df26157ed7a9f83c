# Bunched acknowledgements hid a link that had slowed

[The link's window](../link-window.md) has since replaced this rule. The expected failure below now passes, as `weak_links_that_acknowledge_in_bunches_are_not_taken_for_a_full_link`.

**Found by** a model that tested the operator's tools, on a real shaped link. No release had this bug.

**How it showed.** After [the first fix](slowed-link-admits-all.md), a link that went from 1,000 to 50 Mbit/s under load still gave no proof from
5 to 20 s later, and 286 to 440 sessions were aborted.

**Cause.** A session that far outruns the crowd is taken as proof of room. On real TCP a slow session has three or four steps of 128 KiB
acknowledged at once, and that was enough. Each such sample wiped the evidence. The simulation's acknowledgements came evenly.

**Fix.** A session's rate counts only as far as it has kept it up since it was let onto the link, less 384 KiB. The simulation can bunch
acknowledgements. The same case then gave 12 proofs in each of two runs, where the link fits 15.

**What didn't work.** Taking 512 KiB off each sample saw a full link sooner, but missed borrowers of 5 to 10 Mbit/s, so that a crowd of weak
links was refused in 4 of 12 simulated mixes. Lower thresholds for an outrunner brought the bug back. Leaving doubtful samples out of the evidence
helped little.

**Cost.** The link is seen to be full after 6 to 9 s, and 75 to 98 sessions were still ended, where 0.3.0 ended none. That is the price of
[not closing on weak links](weak-links-close-a-notary.md). The false outrunners had also shielded those: in simulation, weak links whose
acknowledgements all come in bunches now meet some refusals, in the worst mix a tenth of the borrowers in the median seed. With even
acknowledgements that happened in 2 of 12 mixes, and in neither for the median seed. Those figures include [a faster window](flood-overfills-a-narrow-link.md) that we have since undone. Without it, real weak links passed for a full link
in one run of five, for 2 s.

**Tests.** `acknowledgements_that_come_in_bunches_do_not_hide_a_link_that_has_slowed`, seen to fail without the fix. Expected to fail:
`known_issue_weak_links_that_acknowledge_in_bunches_can_pass_for_a_full_link`.
