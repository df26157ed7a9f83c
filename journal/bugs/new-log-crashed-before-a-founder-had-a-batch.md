# A new log that crashed early waited for a founder that ran (open)

**Found** before the last release, which listed it as a known issue.

**How it showed.** The power failed after a new log had elected its leader, and before one founder had its first batch. All three came back, and the log waited for `declare-gone` of that seat.

**Cause.** A folder with only the founding batch was no answer for its seat, since `--create` on a fresh volume makes the same while the real volume is unmounted.

**A fix that was undone.** We let a folder with a saved vote count, and had founders wait for each other's votes before the first election. That ended the halt. But we had wrongly taken a vote for a sign of the founding. A volume on which `--create` is run by mistake also saves one as soon as it hears a leader. A model that tested the change had such a volume answer for its seat while two disks went back, and a confirmed proof was lost.

**Left to try.** A mark that only the founding recovery writes, and that the testimony shows.

**Test.** `known_issue_a_new_log_that_crashes_before_a_founder_has_joined_waits_for_its_seat`.
