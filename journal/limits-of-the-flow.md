# What the flow and the packages leave as it is

Each was weighed by reading. None was built.

| Limit | Why it stays |
|---|---|
| After a restart, one new login in 16 inherits an old one's lost sessions | Each further bit on the disk halves that, and halves the guesses that a thief needs for a PIN. Logging in again helps 15 times in 16. `known_issue_after_a_restart_one_new_login_in_sixteen_inherits_a_count` shows it |
| A template of only POSTs can't tell a lapsed login from a blocked relay | Telling them apart takes the same request from the device, and a POST is never sent twice unasked |
| A report says only `turned_away` if a needed cookie was left out | The borrower's details name the cookie. A report goes to the marketplace, and a cookie's name can hold the borrower's |
| The packages follow a redirect without the cookie that it sets | So does curl without a jar, and the packages take plain headers |
| A session with random secrets may start beside one with guessable secrets | It doesn't carry the guessable one, so it gives a notary no guess at that |
