# A page that was cut after an included document was valid

**Found by** a model that tested the known issues.

**How it showed.** A borrower made Caddy give up a streamed page just after an inner `</html>`, and `verify --url` accepted it. A page that was cut elsewhere was refused, but as `changed`.

**Cause.** Any final `</html>` counted as the end. And the older readers use `changed` in a wider sense than a verdict does.

**Fix.** A whole page must close as many `html` elements as it opens. A cut page has the reason `end`, and no objection of the older readers reaches a lender as `changed`.

**Test.** `a_whole_page_is_valid_only_if_its_text_or_its_server_shows_its_end`.

**Cost.** A whole page that opens `<html>` twice and closes it once is only genuine.
