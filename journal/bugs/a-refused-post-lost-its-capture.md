# A POST whose proof was refused lost its capture

**Found by** a model that reviewed the client.

**How it showed.** A page repeated a long header of the request. `prove` refused to show it without `--show-credential`, and exited. The POST had been sent and attested, but without `--keep` nothing was left of it. A mistyped `--reveal` or a full disk did the same.

**Cause.** The command dropped the capture that the library's error carried. Under a template, only some errors carried one.

**Fix.** After a request that can't be repeated, every local refusal carries the capture, and the command writes it to a new file unless it has saved the proof or the capture elsewhere.

**Wrong guess.** We first wrote it after a bank's 401 too, and beside the proof, whose folder may go to the lender. A model that tested this found both.

**Option that we left.** Setting aside the proof as `--show-credential` would make it stores no login, but mends only that one refusal.

**Cost.** A login can now reach the disk unasked, with mode 0600. The error says so, and `--keep /dev/null` prevents it.

**Still open.** If the refusal keeps a later request of the template from being sent, there is no whole capture to keep. Such a request needs a value from the refused page, and sending it anyway would pass on or test a secret without consent. A partial capture gives no proof, since the pages must lie within a minute: `known_issue_a_post_is_lost_if_its_page_would_pass_a_secret_on_to_the_next_request`.

**Tests.** `a_post_whose_page_repeats_a_long_header_is_proved_from_the_capture_that_was_set_aside` and the two after it. All were seen to fail before the fix.
