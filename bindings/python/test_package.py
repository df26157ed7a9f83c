"""The installed wheel does the main job, against the fleet and the bank that .ci/bindings starts."""

import json
import multiprocessing
import os
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

from blindnotary import (
    Budget,
    Disclosure,
    Expected,
    Failure,
    PageRequest,
    Prover,
    ProverSettings,
    Resolve,
    disclose,
    verify,
)


def read(name: str) -> str:
    return Path(name).read_text(encoding="utf-8")


PORT = int(os.environ["BANK_PORT"])
URL = f"https://api.harbor.test:{PORT}/v2/me"
ALLOW = [
    "harbor.test",
    "GET api.harbor.test/v2/me",
    "GET api.harbor.test/v2/customers/{{customer}}/accounts",
    "GET api.harbor.test/v2/statement",
]
NAME = Disclosure(reveal=["/name"], agree=["layout"])
REVIEWED: dict[str, Any] = {"allow": ALLOW, "will_review": True}
TRUST = [read("fleet/trust.json")]
CA = read("bank/ca.pem")
TEMPLATE = read("template.json")


def new_prover() -> Prover:
    resolve = [Resolve(host="*", port=PORT, address="127.0.0.1")]
    configs = [read("fleet/client.toml")]
    return Prover(ProverSettings(configs=configs, cacert=CA, resolve=resolve))


PROVER = new_prover()


def expected_of(template: str, bind: str, **others: Any) -> Expected:
    return Expected(trust=TRUST, cacert=CA, template=template, bind=bind, **others)


def showing(key: str, kind: str, **others: object) -> str:
    """A template that shows one member of the page at URL."""
    free = dict.fromkeys(["id", "name", "email", "visit"], "{value}")
    request = {
        "url": URL,
        "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json",
        "json": {**free, key: "{shown}"},
    }
    fields = {"shown": {"type": kind, "show": True}}
    return json.dumps({"version": 4, "requests": [request], "fields": fields, **others})


class Package(unittest.TestCase):
    def refusal(self, proof: bytes, expected: Expected) -> tuple[str, str | None]:
        with self.assertRaises(Failure) as caught:
            verify(proof, expected)
        return caught.exception.kind(), caught.exception.reason()

    def test_a_template_decides_a_loan(self) -> None:
        proof = PROVER.prove_template(
            TEMPLATE, {"token": read("ann")}, "loan 1", **REVIEWED
        ).file
        expected = expected_of(TEMPLATE, "loan 1")
        verdict = verify(proof, expected)
        self.assertTrue(verdict.valid)
        self.assertEqual(verdict.fields, {"holder": read("ann.name")})
        self.assertEqual(verdict.at_least, {"checking": "5000.00"})
        self.assertEqual(len(verdict.sessions), 2)
        self.assertEqual(verdict.tls_versions, ["TLS 1.2"] * 2)
        self.assertEqual(verdict.cautions, [])
        self.assertIn("token", verdict.chosen)
        self.assertRegex("\n".join(verdict.findings), "is at least 5000")
        self.assertEqual(verdict.also_shown, [])
        self.assertEqual(json.loads(verdict.json)["bind"], "loan 1")
        self.assertNotIn(read("ann").encode(), proof)

        self.assertNotEqual(self.refusal(proof[:-1], expected)[0], "policy")
        expected.require_tls13 = True
        self.assertEqual(self.refusal(proof, expected), ("policy", "tls_version"))
        expected.require_tls13 = False
        expected.allow_unreadable_date = True
        self.assertTrue(verify(proof, expected).valid)
        expected.template_keys = [
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
        ]
        with self.assertRaises(Failure) as caught:
            verify(proof, expected)
        self.assertIn("signed", str(caught.exception))
        expected = expected_of(TEMPLATE, "loan 2")
        self.assertEqual(self.refusal(proof, expected), ("policy", "bind"))

    def test_a_table_gives_its_rows_as_data(self) -> None:
        row = {"id": "{id}", "on": "{date}", "amount": "{amount}", "memo": "{memo}"}
        page = dict.fromkeys(["name", "currency", "next"], "{value}")
        rows = [{**row, "code": "{value}"}]
        request = {
            "url": URL.replace("/me", "/statement"),
            "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "application/json",
            "document": "Latest",
            "table": {
                "json": {**page, "customer": "{account}", "rows": rows},
                "dates": {"like": "2026-12-31"},
                "amounts": {"like": "1234.56"},
                "partial": True,
            },
        }
        template = json.dumps({"version": 4, "requests": [request]})
        login = {"token": read("ann")}
        proof = PROVER.prove_template(template, login, "loan 9", **REVIEWED).file
        verdict = verify(proof, expected_of(template, "loan 9"))
        [table] = verdict.tables
        self.assertEqual((table.whole, len(table.rows)), (False, 20))
        salary = table.rows[9]
        self.assertEqual((salary.amount, salary.cells["code"]), ("2500.00", "SALARY"))
        self.assertIn(b'"Driftwood Boats"', verdict.files["table-1.csv"])

    def test_a_list_that_is_empty_or_none_switches_no_check_off(self) -> None:
        proof = PROVER.prove_template(
            TEMPLATE, {"token": read("ann")}, "loan 7", **REVIEWED
        ).file

        def expecting(**lists: Any) -> Expected:
            return expected_of(TEMPLATE, "loan 7", **lists)

        self.assertTrue(verify(proof, expecting()).valid)
        for name in ("crl", "certificate_keys", "certificate_names", "template_keys"):
            with self.assertRaisesRegex(Failure, f"`{name}` is empty"):
                verify(proof, expecting(**{name: []}))
            with self.assertRaises(TypeError):
                verify(proof, expecting(**{name: None}))
        other = expecting(certificate_names=["other.test"])
        self.assertEqual(self.refusal(proof, other)[0], "policy")

    def test_a_stored_total_is_valid_only_if_that_is_allowed(self) -> None:
        for version, folder, template, file, bind in [
            (1, "v3-totals", "template.json", "page.proof", "l"),
            (2, "v4-neighbours", "list.json", "list.proof", "loan 7"),
        ]:
            proof = Path(folder, file).read_bytes()
            expected = Expected(
                trust=[read(f"{folder}/trust.json")],
                cacert=read(f"{folder}/ca.pem"),
                template=read(f"{folder}/{template}"),
                bind=bind,
                allow_open_template=True,
            )
            reason = f"v{version}_template"
            self.assertEqual(self.refusal(proof, expected), ("policy", reason))
            setattr(expected, f"allow_{reason}", True)
            verdict = verify(proof, expected)
            self.assertTrue(verdict.valid)
            self.assertIn(f"version {version}", " ".join(verdict.cautions))

    def test_a_login_is_shown_only_if_it_is_named(self) -> None:
        template = showing("name", "name", holes={"token": {"shown": True}})
        values = {"token": read("ann")}
        with self.assertRaises(Failure) as caught:
            PROVER.prove_template(template, values, "loan 5", **REVIEWED)
        self.assertEqual(caught.exception.kind(), "credential")
        proof = PROVER.prove_template(
            template, values, "loan 5", show_credentials=["token"], **REVIEWED
        )
        self.assertIn(read("ann").encode(), proof.file)

    def test_free_text_needs_consent_to_its_very_text(self) -> None:
        template = showing("email", "text")
        values = {"token": read("ann")}
        with self.assertRaises(Failure) as caught:
            PROVER.prove_template(
                template, values, "loan 6", allow=ALLOW, agree=["another text"]
            )
        self.assertEqual(caught.exception.reason(), "consent")
        reviewed = PROVER.prove_template(template, values, "loan 6", **REVIEWED)
        [item] = [it for it in reviewed.needs_consent if it.kind != "layout"]
        self.assertEqual(item.kind, "text")
        layout = [it.text for it in reviewed.needs_consent if it.kind == "layout"]
        with self.assertRaisesRegex(Failure, "consent"):
            PROVER.prove_template(template, values, "loan 6", allow=ALLOW, agree=layout)
        agreed = PROVER.prove_template(
            template, values, "loan 6", allow=ALLOW, agree=[item.text, *layout]
        )
        self.assertIn(item.text.encode(), agreed.file)

    def test_a_shape_is_met_changed_or_reported(self) -> None:
        def template(**skeleton: str) -> str:
            request = {
                "url": URL,
                "headers": {"Authorization": "Bearer {{token}}"},
                "content_type": "application/json",
                "json": {"id": "{value}", "email": "{value}", **skeleton},
            }
            fields = {"holder": {"type": "name", "show": True}}
            return json.dumps({"version": 4, "requests": [request], "fields": fields})

        def prove(text: str) -> tuple[bytes, Expected]:
            proof = PROVER.prove_template(
                text, {"token": read("ann")}, "loan 8", **REVIEWED
            )
            expected = expected_of(text, "loan 8")
            return proof.file, expected

        verdict = verify(*prove(template(name="{holder}", visit="{value}")))
        self.assertTrue(verdict.valid)
        self.assertEqual(verdict.fields, {"holder": read("ann.name")})
        changed = self.refusal(*prove(template(name="{holder}")))
        self.assertEqual(changed, ("policy", "changed"))
        with self.assertRaises(Failure) as caught:
            prove(template(full_name="{holder}"))
        self.assertEqual(
            json.loads(caught.exception.mismatch() or "")["kind"], "missing"
        )
        self.assertRegex(caught.exception.attempt() or "", "^[0-9a-f]{32}$")

    def test_an_amendment_makes_a_changed_proof_valid(self) -> None:
        old, values = read("old.json"), {"token": read("ann")}
        proof = PROVER.prove_template(old, values, "loan 9", **REVIEWED).file
        expected = expected_of(old, "loan 9")
        self.assertEqual(self.refusal(proof, expected), ("policy", "changed"))
        expected.amendments = [read("amendment.json").replace("visit", "other")]
        self.assertEqual(self.refusal(proof, expected), ("usage", "amendment"))
        expected.amendments = [read("amendment.json")]
        self.assertTrue(verify(proof, expected).valid)

    def test_a_proof_can_start_before_the_login(self) -> None:
        pending = PROVER.start_template(TEMPLATE, "loan 4", **REVIEWED)
        pending.login_submitted()
        time.sleep(1)
        proof = pending.finish({"token": read("ann")}).file
        expected = expected_of(TEMPLATE, "loan 4")
        self.assertEqual(verify(proof, expected).fields, {"holder": read("ann.name")})
        self.assertRaises(Failure, pending.finish, {})

    def test_a_budget_counts_a_logins_lost_sessions_across_provers(self) -> None:
        headers = {"Authorization": f"Bearer {read('eve')}"}
        cut = PageRequest(url=f"{URL}?cut=9&q=4821", headers=headers)
        self.assertEqual(Budget(sessions_lost=2).sessions_lost(), 2)
        budget = Budget()
        for secrets, kind, lost in [
            (None, "truncated", 1),
            (None, "login_spent", 1),
            ("random", "truncated", 2),
            ("random", "truncated", 3),
            ("none", "usage", 3),
        ]:
            with self.assertRaises(Failure) as caught:
                new_prover().prove(cut, NAME, budget=budget, secrets=secrets)
            self.assertEqual(caught.exception.kind(), kind)
            self.assertEqual(budget.sessions_lost(), lost)
        values = {"token": read("ann")}
        with self.assertRaises(Failure) as caught:
            PROVER.prove_template(TEMPLATE, values, "loan 8", budget=budget, **REVIEWED)
        self.assertEqual(caught.exception.kind(), "login_spent")
        PROVER.prove_template(TEMPLATE, values, "loan 8", budget=Budget(), **REVIEWED)

    def test_too_little_money_gives_no_proof(self) -> None:
        with self.assertRaises(Failure) as caught:
            PROVER.prove_template(
                TEMPLATE, {"token": read("bob")}, "loan 3", **REVIEWED
            )
        self.assertEqual(caught.exception.reason(), "unmet")
        self.assertIn("5000", str(caught.exception))

    def test_a_page_has_the_commands_forms_and_defaults(self) -> None:
        page = PageRequest(url=URL, headers={"Authorization": f"Bearer {read('ann')}"})
        proof = PROVER.prove(page, NAME).file
        expected = Expected(trust=TRUST, cacert=CA, url=URL)
        self.assertEqual(self.refusal(proof, expected), ("policy", "part"))
        expected.inspect = True
        verdict = verify(proof, expected)
        self.assertFalse(verdict.valid)
        self.assertEqual(verdict.fields, {"/name": read("ann.name")})
        self.assertIsNone(verdict.body)

        host = "api.harbor.test"
        inspected = Expected(trust=TRUST, cacert=CA, server=host, inspect=True)
        self.assertFalse(verify(proof, inspected).valid)
        formless = Expected(trust=TRUST, cacert=CA, server=host)
        self.assertEqual(self.refusal(proof, formless)[0], "usage")
        other = Expected(trust=TRUST, cacert=CA, url=f"{URL}/other")
        self.assertEqual(self.refusal(proof, other), ("policy", "request"))
        with self.assertRaises(TypeError):
            verify(proof, Expected(trust=TRUST, cacert=CA, url=URL, bind=None))  # type: ignore[arg-type]

    def test_a_refused_post_is_proved_from_its_capture(self) -> None:
        url = f"https://harbor.test:{PORT}/rates.csv"
        post = PageRequest(url=url, headers={}, method="POST")
        with self.assertRaises(Failure) as caught:
            PROVER.prove(post, Disclosure(reveal=["/missing"]))
        capture = caught.exception.capture()
        assert capture is not None
        self.assertNotIn("capture", caught.exception.to_json())
        proof = disclose(capture, Disclosure(reveal=["body"], will_review=True))
        expected = Expected(trust=TRUST, cacert=CA, server="harbor.test", inspect=True)
        self.assertEqual(
            verify(proof.file, expected).body, b"Account,Rate\r\nSavings,2.50\r\n"
        )

    def test_a_pdf_comes_as_its_bytes_and_not_as_text(self) -> None:
        url = f"https://harbor.test:{PORT}/terms.pdf"
        page = PageRequest(url=url, headers={})
        proof = PROVER.prove(page, Disclosure(reveal=["body"])).file
        verdict = verify(proof, Expected(trust=TRUST, cacert=CA, url=url, get=["body"]))
        self.assertEqual(verdict.body, b"%PDF-1.4\n%\xe2\xe3\xcf\xd3\n%%EOF\n")
        self.assertEqual(verdict.fields, {})

    def test_a_proof_advises_a_new_login_once_a_session_was_lost(self) -> None:
        headers = {"Authorization": f"Bearer {read('eve')}"}
        name = NAME
        self.assertIsNone(
            PROVER.prove(PageRequest(url=URL, headers=headers), name).advice
        )
        with self.assertRaises(Failure):
            PROVER.prove(PageRequest(url=f"{URL}?cut=9", headers=headers), name)
        proof = PROVER.prove(PageRequest(url=URL, headers=headers), name)
        self.assertEqual(proof.advice, "log_in_again")

    def test_a_login_has_one_count_in_whatever_order_its_headers_go(self) -> None:
        headers = {f"X-{name}": name * 20 for name in "abcd"}
        page = PageRequest(url=f"{URL}?cut=9", headers=headers)
        kinds = []
        for _ in range(4):
            with self.assertRaises(Failure) as caught:
                PROVER.prove(page, Disclosure(reveal=["body"]), secrets="random")
            kinds.append(caught.exception.kind())
        self.assertEqual(kinds, ["truncated"] * 3 + ["login_spent"])

    def test_a_tokens_count_is_on_disk_for_the_next_program(self) -> None:
        headers = {"Authorization": f"Bearer {os.urandom(20).hex()}"}
        page = PageRequest(url=f"{URL}?cut=9", headers=headers)
        kinds = []
        for _ in range(4):
            with self.assertRaises(Failure) as caught:
                new_prover().prove(page, Disclosure(reveal=["body"]), secrets="random")
            kinds.append(caught.exception.kind())
        self.assertEqual(kinds, ["truncated"] * 3 + ["login_spent"])

    def test_a_refusal_reaches_the_parent_of_a_pool(self) -> None:
        expected = Expected(trust=TRUST, cacert=CA, url=URL)
        with self.assertRaises(Failure) as direct:
            verify(b"no proof", expected)
        pool = multiprocessing.get_context("fork").Pool(1)
        with pool, self.assertRaises(Failure) as pooled:
            pool.apply_async(verify, (b"no proof", expected)).get(120)
        self.assertEqual(pooled.exception.to_json(), direct.exception.to_json())
        self.assertEqual(str(pooled.exception), str(direct.exception))

    def test_a_printed_request_shows_no_login(self) -> None:
        page = PageRequest(url=f"{URL}?key=secret", headers={"Cookie": "a=secret"})
        self.assertEqual(str(page), "PageRequest(api.harbor.test)")

    def in_a_fork(self, work: Callable[[], object]) -> None:
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        child.join(120)
        code = child.exitcode
        child.kill()
        self.assertEqual(code, 0)

    def test_a_forked_worker_proves_and_verifies_as_its_parent_did(self) -> None:
        prover = new_prover()
        expected = expected_of(TEMPLATE, "loan 6")

        def decide() -> None:
            proof = prover.prove_template(
                TEMPLATE, {"token": read("ann")}, "loan 6", **REVIEWED
            )
            self.assertTrue(verify(proof.file, expected).valid)

        decide()
        self.in_a_fork(decide)

    def test_a_fork_cannot_finish_its_parents_proof(self) -> None:
        pending = new_prover().start_template(TEMPLATE, "loan 7", **REVIEWED)
        self.in_a_fork(lambda: self.assertRaises(Failure, pending.finish, {}))
        pending.finish({"token": read("ann")})


unittest.main()
