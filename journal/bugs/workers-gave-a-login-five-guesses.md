# Two workers let one login lose five sessions

**Found by** a model that tested the packages' counts.

**How it showed.** Two lasting Python processes with one state folder took turns with one token. Sessions began while its file already said 3.

**Cause.** A process read the file only until it had lost a session of its own.

**Fix.** A budget keeps what other processes count apart from its own losses. It reads that again at each call, and before each session once it has lost one. Simply keeping the higher count would refuse honest logins, since the file also counts sessions that are under way and will end well.

**Test.** `workers_that_take_turns_share_one_limit_at_each_call_and_each_retry`, and `another_workers_session_counts_only_until_it_ends_well`.

**Left.** The file has no lock, and a session counts only from its key exchange. So each call that is under way in another process when the limit is reached can still lose the sessions that it runs until its first loss.
