# Stalled downloads passed for slow borrowers

**Symptom.** A burst on a real link of an unstated 100 Mbit/s lost 422 sessions, and 11 of 199 borrowers failed. The simulation showed nothing.

**Cause.** The notary didn't count a download that another outran, since a full link slows all alike. Behind a small buffer it doesn't: TCP stalls some and lets others run.

**Fix.** When many downloads are given up, all count and the link is taken to be full. [link-window.md](../link-window.md) has the figures.

**Test.** `many_downloads_that_stall_and_are_given_up_show_a_full_link_and_two_do_not`.
