# A new log that crashed early waited for a founder that ran

**Found** before the last release, which listed it as a known issue.

**How it showed.** The power failed after a new log had elected its leader, and before one founder had its first batch. All three came back, and the log waited for `declare-gone` of that seat.

**Cause.** A folder with only the founding batch was no answer for its seat, since `--create` on a fresh volume makes the same while the real volume is unmounted.

**Fix.** A replica saves a vote only once a recovery has succeeded, which a fresh volume beside a halted log never does. So a folder with a vote counts. And a founder takes its floor only once every founder has saved a vote, so that no batch comes before that.

**Wrong guesses, and what was rejected.** We had argued that the two folders can't be told apart. That holds only if the log may begin before they differ. Waiting for every vote without a limit would let one cut link keep five founders from starting, so the wait ends after 2 s, or eight syncs.

**Cost, and what is left.** A new log starts one round of questions later. A founder that can't reach every other within that time, and gets no batch before the crash, still needs `declare-gone`. Nothing is lost.

**Tests.** `a_new_log_needs_no_operator_after_a_power_cut_though_a_founder_never_got_a_batch`, and in the simulation `a_new_log_that_crashes_before_a_founder_has_its_first_batch_needs_no_operator`.
