# A capture was written despite `--keep /dev/null`, and never expired

**Found by** a model that tested the command at a terminal, and one that listed what stays on a disk.

**How it showed.** Ctrl-C at the question of consent left a capture with the login, though none was to be kept. Any capture that was set aside stayed until somebody deleted it.

**Cause.** Only the write ahead of need looked at `--keep`, and the last words of an interrupted run wrote by another way.

**Fix.** With a stream as `--keep`, every path gives the capture to that stream, and writes a file only if it fails. Having no folder at all was our first try, and lost a POST to `--keep /dev/full`. Any other capture that is set aside gets a note among the user's state, and the first `prove` after 7 days leaves only its pages, with the secrets starred out. Captures without a note, such as earlier releases', are never touched. A user who never runs `prove` again keeps the file.

**Dropped.** Encrypting needs a key somewhere. One in the error is lost by a kill, and one in memory-backed storage by a restart, and either would lose a POST's only copy.

**Tests.** `crates/cli/tests/prove/set_aside.rs`.
