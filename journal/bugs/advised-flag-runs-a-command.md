# A flag that `prove` advised could run the template author's command

**Found by** a model that tested our fixes. With the path `/me'$(date)'`, the advised `--allow` ran `date` when it was
pasted into a shell. An honest path with quotes, as OData has, gave a flag that didn't work.

**Cause.** The request stood between single quotes, unescaped. A field's name after `--show-credential`, and a header's
after `--allow-header`, had no quotes at all.

**Fix.** One function makes each of them one word for a POSIX shell.

**Test.** `a_shell_reads_the_advised_flag_as_it_was_meant` in `crates/requests/tests/sending.rs`. Seen to fail before the fix.
