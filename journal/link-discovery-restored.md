# Discovering a link's rate again

## The problem

[A default of 1,000 Mbit/s](link-default.md) had replaced [the discovery of a link's rate](link-window.md), on the condition that a full link lose no admitted session. Its trials had one thread, whose memory holds about 130 sessions. That limit hid a collapse. With four threads, a flood on 100 Mbit/s lost nearly every session.

## The trials

Each cell is one run of `narrow.py --notaries 1 --mtu 1500`, and gives the sessions that were attested and those that were lost. Three or four ran at once on six reserved cores, with the log in memory. Only 0.5.0 was a release build.

| Link; threads; flood | 0.5.0 | The default of 1,000 | **Discovery again** |
|---|--:|--:|--:|
| 100 Mbit/s; 4; 12 a second for 20 s | 149; 30 | 17; 224, when we stopped it after 125 s | 141; 39 |
| 100; 1; 12 for 30 s | 165; 14 | 175; 0, with waits of 50 to 70 s | 165; 26 |
| 50; 2; 4 for 30 s | Unfinished after 170 s | Unfinished | 86; 2, in sessions of 70 s |
| 200; 1; 12 for 30 s | 302; 2 | 263; 0 | 273; 0 |
| 200; 4; 15 for 20 s | 214; 9 | 151; 5 | 175; 0 |

At 200 Mbit/s the shared cores bound before the link did, so those rows say little. Runs on the machine's other cores, at a load of 300 to 400, lost their log, and we discarded them.

So the discovery is back as 0.5.0 had it. It also runs beside a stated rate, since the guide's commands state 1,000 whatever the link is. There it now takes a crowd of 30 downloads and not 10, because with 10 a dozen slow borrowers closed a notary whose setting was right. `cluster up` still states a rate that no machine fills.

## A rate that is stated too high

With `--stated 1000`, the first row's flood gave 54; 281 for 0.5.0, and 135; 87 now, or 137; 95 with a crowd of 10. We stopped each after 125 s. Our sessions took 94 s at the median, so the link wasn't found full in time. So that case misses the promise of goodput, as it did in 0.5.0, and is a known issue.

Two traces of this flood show why the rule on pace may never fire on real TCP. Most downloads were set aside as outrun, so 43 counted as 9. And the recent peak of sessions that wait for a thread then exceeded that count, which excuses any slowdown. The cores were crowded, so the second may be the trial's fault.

We tried letting only a download of 2 MB or more outrun others, in the commit "Try short hints for light tenants, and no outrunning by young downloads". Both simulated cases below then passed, and the test of silent downloads failed. Its two real runs gave 117; 1 without a rate and 148; 12 with 1,000. But they are those traces, in which the cores held the crowd and the window of all tenants stayed open. So we left it out. It is the next thing to measure on an idle machine.

## Wrong guesses

- **That 0.5.0 lost nothing.** That was true of one burst. In a lasting flood it loses about as many sessions as we now do, and its known issues said that it could.
- **That the discovery is always the better.** Where memory stops the flood first, the default lost fewer sessions, though each took far longer.

## The tests

All that were deleted are back. `fleet-sim`'s pass as they were. In `link_tests.rs`, whose limits [fit their seed](bugs/link-tests-fit-their-seed.md), two cases failed: a wait of 5.21 s against 5 on 100 Mbit/s, and a session of 33.7 s against 25 on 40. Both have since been [traced and mended](link-window-reopens.md).
