# Stray bytes behind a whole page lost a POST

**Found by** a model that tested the clients.

**How it showed.** A POST's whole page came, and then a plain alert or a line of plain HTTP, as a middlebox writes when it tears a connection down. There was neither proof nor capture.

**Cause.** Any error in reading the stream dropped the sound records before it, unless the relay was to blame.

**Fix.** Once a response has begun, every failure of its stream but an excess of size ends it as a close does. That includes a stall in the middle of a record. The page's own framing then says whether it is whole, and if it isn't, the stream's error is reported.

A POST's answer that is cut short or malformed left no capture either. It is now attested and kept, though it gives no proof. One of over 20 MiB still isn't.

**What has no fix in the client.** A forged record with a sound header can't be told from the bank's until the keys come, and by then the commitment covers it.

**Test.** `a_posts_page_is_proved_though_stray_bytes_follow_it_unless_they_cut_it_short`.
