# A proof showed a login in a restored font or a page's own, and a small PDF was slow to search

**Found by** a model that tested [the search through fonts and streams](login-in-two-fonts-or-base32.md).

**How it showed.** Valid proofs held the login where `Q` restored a font, where pages gave one name to different fonts, and where `/Contents` led to an array in another object. A crafted PDF of 11 KB took 30 s and 421 MB to search, unoptimised.

**Cause.** The search didn't follow `q` and `Q` or such an array, and paired the fonts of one name by turn. It read each page once for each turn, and counted only one reading against its limit.

**Fix.** Each page and each form is read with the fonts that it names or inherits, and `Q` restores the font. Every reading counts against one limit: 8 MiB and ten times the streams that draw text, within the 64 MiB that a file may unpack to. Beyond that the document is refused.

**Cost.** A document beyond the limit needs `--show-credential document`. One with eight fonts of one name reaches it at about 6 MiB of operators.

**Tests.** `a_login_is_read_in_its_own_pages_fonts_and_in_one_that_is_restored` and `pages_may_share_a_stream_but_not_without_bound`.
