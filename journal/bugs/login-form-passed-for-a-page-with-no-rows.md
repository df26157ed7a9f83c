# A login form passed for a page with no rows

The flow tries a login with an ordinary request, and accepted any answer that failed only by lacking a row. A shape of HTML holds nothing outside its rows, so a login form with status 200 passed. By the code, a bank that sets its cookie before the login would have cost a session, and the borrower would have read that their account falls short.

An HTML answer now needs a row that fits, with the bounds left out. A customer who has no such row presses "I've logged in". The test is `a_login_form_isnt_taken_for_a_page_with_no_rows`.
