# A template's proof dialled a notary for a spent login

From cold, sessions were set up beside the template's compilation, and the budget was asked only afterwards. So a login with
no session left still cost a notary a set-up whenever compiling took longer than the dial. A test that counts hellos saw it
on a busy machine.

The budget is now checked before any lookup, rehearsal or dial. The lower limit of a short secret is known only with the
filled requests, so such a login may still begin a set-up before it is refused.
