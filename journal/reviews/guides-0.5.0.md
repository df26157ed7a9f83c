# The guides, followed to the letter before 0.5.0

A model that had read none of the Rust source followed the README and the guides for borrowers, lenders, operators and marketplaces, at f39dc2b0. It had read `.ci/guides`. That script runs the code blocks, so this review was mostly about the prose between them, and about common mistakes. The guide to templates was reviewed apart.

The fleet ran in a network namespace with only loopback, under the guide's own host names and ports. Each enrolled node ran as an unprivileged user with its settings mounted read-only, as under the systemd unit. That showed three gaps which CI's script, as root with writable folders, can't see: the owner of a restored copy, the folder that `--describe` writes to, and an added seat's `--data-dir`.

No lost data, wrong verdict or leak was found.

## Fixed in the product

| What happened | Test |
|---|---|
| The borrower's Rust example proved one field with no template, which lenders now refuse as "genuine, but not valid". It now proves under a template | `the_borrowers_example_makes_a_proof_that_the_lenders_accepts` |
| That refusal, and the one for version 1, sent the lender to a template of version 2, under which nobody can prove any more | `a_part_of_a_page_is_refused_with_advice_that_a_borrower_can_follow`, and `templates/open.rs` in `proof` |
| A request with curly quotes or the `^` of Windows' cmd was told that its `https://` URL must start with `https://` | `a_usage_error_gives_advice_and_never_repeats_a_pasted_login` |
| A pasted request with Windows line ends, or a space after a backslash, was told to quote its headers | `a_space_or_a_carriage_return_after_a_lines_backslash_is_named` |
| `--allow a:443,b:443` was read as an IPv6 address, and `--allow https://a` was told that its port was no number | `a_list_or_a_url_is_not_taken_for_a_host` |
| The service didn't say which `--crl` or `--cacert` file it couldn't use | `a_wrong_file_of_authorities_or_of_revocation_lists_is_named` |
| A value for a template without inputs got "expected one of", and no list | `a_value_for_a_template_without_inputs_is_refused_as_one_too_many` |

## Fixed in the guides

| Guide | Gap |
|---|---|
| Borrower | Its first command needed a `harbor.json` that nothing had made, and a fleet that the README's last line had stopped. It didn't say which "Copy as cURL" to choose |
| Service | Its example had another reference than the lender's guide and no `--cacert`, so it refused that guide's proof. curl's `-d` and `-F` alter a proof, and the answer blames the borrower |
| Operator | A fleet started without `--create` says only `recovering`, for ever, and `--create` then refuses the folders. `keys rotate` was in no guide. `log safe-to-stop` lacked its two flags. `--compromised-since` also voids the hour before. A revoked notary stays in `fleet.toml` |
| Log | "To test a backup, use `--describe`" couldn't be followed: that flag names an output file, and needs a replica's key. Step 2 of a restore failed as typed, and used *term* undefined. The copy's owner and the folder to run in went unsaid. The backup after a restore needs a new folder. An added seat without `--data-dir` can't start under the systemd unit. After a change of seats, `revoke` knows a replica by another name. `log keys` and `log check` need `--config` |
| Marketplace | A tenant can't have "any name" |

## What held

- Set-up, rotation, both kinds of revocation, a lost disk, a lost host, backup, a power cut and `declare-gone`, a restore from an older backup, `log recover` from a proof and from a folder, 5 to 7 to 5 seats, and a registrar with its revocation. Proofs made after each of `declare-gone`, the restore, the changes of seats and the registrar verified under an earlier `trust.json`.
- An upgrade from 0.4.0, with an old borrower's proof after each replica's restart. The audit passed afterwards.
- `--describe` found one changed byte in a copy of a backup, and didn't disturb the replica beside it.
- A new key in a page gave `changed`, and the guide's amendment made that same proof valid. A page that repeats the login, and a bank without ALPN, were refused as described.
- The service answered 503 for a broken trust file, and resumed when it was mended.
- In headless Chromium, Ann got her loan in three presses and a login. Bob was told that he falls short, and Carla was declined for her name. The lender's page verified a stored proof from disk. The extension and the lender's page built from the guide's commands, and the packed npm package signed an ask and verified a proof.
- `client.toml`, a relay's `node.toml`, `trust.json`, amendments, and files of cookies, headers, tokens and authorities were saved again as editors and Windows would, in about 160 forms. None was misread.

## Left as it is

- A `trust.json` whose date was rewritten with an offset from UTC is refused, with its line. Only programs write that date.
- A borrower of the new release who meets only old notaries is told "update this program, or list notaries of its release". Only the second helps.
- The command's consent prompt prints a template's shape with escaped quotes, and the browser's screens say "in one row". Both are exact, and hard to read.

## Wrong guesses

- A proof from four minutes before a key's compromise was refused. That is the specified margin of an hour, which the guide now gives.
- "Ann" logged in and the screen named Amara Whitlock. The bank's form already held `ann`, so the script had typed `annann`, for whom the test bank makes up a customer.

## Not tried

systemd itself, BBR, a real proxy, regions, Prometheus, Helm, Firefox, the link from a phone to a computer, `revoke --offline`, `restore --abandon`, and a POST's `check_outcome`. The web packages were taken ready built. Of the guide to phones, only `npm pack` was run, and its dependencies compared with the guide's list.
