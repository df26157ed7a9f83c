# Seeds of the log's simulation that fail (open)

A run of new seeds from 9600000, at 8bebd047, found these. None is traced, fixed or kept as a test.

```text
log-sim replay 9604429 --case=slow-disks: Resumes is broken: waited in vain until slow disks give receipts; the seats are [Some(Leader), Some(Follower), Some(Follower), Some(Follower), Some(Follower)] (at 44800 observer)
log-sim replay 9605176 --tangled: Sound is broken: the data folder can't be used; copying the log from the other replicas why="a restore has parted its history from the one that the log serves" kept=/dev/shm/.tmpYpZF7X/replica-6-3-13441/data/forked (at 22510 replica 6)
log-sim replay 9606794 --case=slow-start: Resumes is broken: waited in vain until slow disks resume the log; the seats are [Some(Lagging), Some(Follower), Some(Lagging), Some(Leader), Some(Lagging)] (at 67280 observer)
```
