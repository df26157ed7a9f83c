# A date and time of ten digits was read as seconds

- **Found by:** a model that tested the clients.
- **Showed as:** `2612191030` was drafted as a day in 2052, so every payment was recent.
- **Cause:** Seconds since 1970 were the only spelling of ten digits that the draft tried.
- **Fix:** It tries a date with a time too, and asks if both read.
- **Test:** `ten_digits_are_not_taken_for_seconds_if_they_may_be_a_date_and_a_time`.
- **Cost:** None.
