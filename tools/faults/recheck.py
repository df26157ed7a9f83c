#!/usr/bin/env python3
"""Checks a record of `faults` a second time, with none of that program's code. Exits with 1 if a check fails.

It reads the raw files, and gives each proof to `blindnotary verify`. With --doctor it also spoils the record once for
each check, and fails if that check doesn't notice.
"""

import argparse
import bisect
import copy
import itertools
import json
import os
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# What was looked at, and whether it was right.
Cases = Iterator[tuple[object, bool]]
TEMPLATE = Path(__file__).parent / "src/load/template.json"


@dataclass
class Record:
    folder: Path
    program: str
    history: Json
    logs: list[list[Json]]

    def jobs(self, outcome: str = "") -> list[Json]:
        return [
            job
            for job in self.history["errands"]
            if not outcome or outcome in job["outcome"]
        ]

    def calls(self, step: str) -> list[Json]:
        return [call for job in self.jobs() for call in job["calls"] if call[step]]

    def entries(self, kind: str) -> dict[str, Json]:
        return {
            line["session"]: line
            for line in self.logs[0]
            if line["kind"].removeprefix("recovered_") == kind
        }

    def may_be_lost(self, asked: int, index: int) -> bool:
        """Whether the loss of every disk may have taken this place in the log."""
        return any(
            asked <= loss["at"] and index >= loss["kept"]
            for loss in self.history["disasters"]
        )


def share_follows_commitment(record: Record) -> Cases:
    """The commitment lies before every entry that the tester sent after the share had left."""
    logged = record.entries("commitment")
    appends = sorted(
        (it["sent"], it["receipt"][0])
        for it in record.history["appends"]
        if it["receipt"]
    )
    least_from = [
        *itertools.accumulate((index for _, index in reversed(appends)), min)
    ][::-1] + [sys.maxsize]
    for call in record.calls("released"):
        session = call["admitted"][1]
        line = logged.get(session)
        if not call["committed"] or call["committed"] > call["released"]:
            yield session, False
        elif line and line["kind"] == "commitment":
            yield (
                session,
                line["index"]
                < least_from[bisect.bisect(appends, (call["released"], sys.maxsize))],
            )
        else:
            yield session, bool(line) or session in record.history.get("destroyed", [])


def withholder_gets_nothing(record: Record) -> Cases:
    committed, attested = record.entries("commitment"), record.entries("attestation")
    for job in record.jobs():
        for call in job["calls"]:
            if job["kind"].startswith("Withholds") and call["admitted"]:
                session = call["admitted"][1]
                got_share = (
                    call["released"] or call["decrypted"] or session in committed
                )
                yield (
                    session,
                    session not in attested
                    and (job["kind"] == "WithholdsProof" or not got_share),
                )


def logs_are_equal(record: Record) -> Cases:
    for seat, log in enumerate(record.logs):
        yield (
            seat,
            bool(log)
            and log == record.logs[0]
            and all(n == line["index"] for n, line in enumerate(log)),
        )


def attestation_is_saved(record: Record) -> Cases:
    """One that went with every disk must be back, and name its former place."""
    logged = record.entries("attestation")
    for call in record.calls("attested"):
        given = call["attested"]["entry"]
        line = logged.get(given["session"], {})
        moved = (
            record.may_be_lost(call["asked"], given["index"])
            and line.get("former_index") == given["index"]
        )
        is_same = all(
            line.get(key) == given[key] for key in ("digest", "key_id", "key_digest")
        )
        yield given["session"], is_same and (moved or line["index"] == given["index"])


def receipt_is_saved(record: Record) -> Cases:
    for append in record.history["appends"]:
        if append["receipt"] and not record.may_be_lost(
            append["sent"], index := append["receipt"][0]
        ):
            line = record.logs[0][index] if index < len(record.logs[0]) else {}
            yield (
                index,
                all(line.get(key) == append[key] for key in ("session", "digest")),
            )


def one_commitment_a_session(record: Record) -> Cases:
    lines = [
        line
        for line in record.logs[0]
        if line["kind"].endswith(("commitment", "attestation"))
    ]
    counts = Counter(
        (line["session"], line["kind"].removeprefix("recovered_")) for line in lines
    )
    commitments = record.entries("commitment")
    for line in lines:
        session = line["session"]
        is_alone = (
            counts[session, "commitment"] == 1 and counts[session, "attestation"] <= 1
        )
        yield session, is_alone and commitments[session]["digest"] == line["digest"]


def nothing_is_reused(record: Record) -> Cases:
    values = [
        call[key] for key in ("offer", "notary_share") for call in record.calls(key)
    ]
    values += [
        call["admitted"][1] for call in record.calls("admitted")
    ] + record.history["client_randoms"]
    return ((value, count == 1) for value, count in Counter(values).items())


def post_is_sent_once(record: Record) -> Cases:
    posts = Counter(
        request["errand"]
        for request in record.history["requests"]
        if request["method"] == "POST"
    )
    failures = {
        job["id"]: job["outcome"]["Failed"]["advice"] for job in record.jobs("Failed")
    }
    return (
        (job, count == 1 and failures.get(job) in (None, "check_outcome"))
        for job, count in posts.items()
    )


def proof_verifies(record: Record) -> Cases:
    """It shows the bank's balance, and fails with one bit flipped."""

    def check(job: Json) -> tuple[object, bool]:
        command = [
            record.program,
            "verify",
            "-",
            "--json",
            "--trust",
            "trust.json",
            "--cacert",
            "ca.pem",
        ]
        if job["kind"] == "Pair":
            # Its template doesn't call its link unique, so no lender would call it valid.
            command += ["--inspect", "--server", "api.harbor.test"]
        elif job["template"]:
            command += [
                "--template",
                str(TEMPLATE.resolve()),
                "--bind",
                f"job {job['id']}",
            ]
        else:
            command += [
                "--inspect",
                "--server",
                "harbor.test",
                "--get",
                "/accounts/0/balance",
            ]
        proof = (record.folder / f"proofs/{job['id']}.proof").read_bytes()
        altered = bytearray(proof)
        bit = random.Random(job["id"]).randrange(8 * len(proof))
        altered[bit // 8] ^= 1 << bit % 8
        good, bad = (
            subprocess.run(
                command, input=it, cwd=record.folder, capture_output=True, check=False
            )
            for it in (proof, altered)
        )
        if good.returncode != 0 or bad.returncode != 1:
            return job["id"], False
        report = json.loads(good.stdout)
        is_its_own = report["session"] == job["outcome"]["Proved"]["session"]
        return job["id"], is_its_own and job["balance"] in report["fields"].values()

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        yield from pool.map(check, record.jobs("Proved"))


def refusal_has_a_hint(record: Record) -> Cases:
    return (
        (call["refusal"], bool(call["refusal"]["retry_after_ms"]))
        for call in record.calls("refusal")
    )


def job_ends_and_no_bank_waits(record: Record) -> Cases:
    return (
        (job["id"], job["outcome"] != "Hung" and job["bank_kept"] < 30_000)
        for job in record.jobs()
    )


def tenant_is_billed(record: Record) -> Cases:
    """A notary's line for an attestation names the tenant whose ticket the borrower showed."""
    tenants = {
        call["admitted"][1]: job["tenant"]
        for job in record.jobs()
        for call in job["calls"]
        if call["admitted"]
    }
    for path in record.folder.glob("notary-*.log"):
        for line in (
            json.loads(text)
            for text in path.read_text().splitlines()
            if '"message":"attested"' in text
        ):
            if line["session"] in tenants:
                yield (
                    line["session"],
                    line["tenant"] == f"faults-{tenants[line['session']]}",
                )


def log_commitment_late(record: Record) -> None:
    record.entries("commitment")[record.calls("released")[0]["admitted"][1]][
        "index"
    ] = len(record.logs[0])


def spoil_proved_jobs(record: Record) -> None:
    record.history["errands"] = [record.jobs("Proved")[0] | {"balance": "0.01"}]


# Each check, with a change of the record that it must notice.
CHECKS: dict[Callable[[Record], Cases], Callable[[Record], object]] = {
    share_follows_commitment: log_commitment_late,
    withholder_gets_nothing: lambda it: it.jobs("Proved")[0].update(
        kind="WithholdsLastByte"
    ),
    logs_are_equal: lambda it: it.logs[1].pop(),
    attestation_is_saved: lambda it: it.calls("attested")[0]["attested"][
        "entry"
    ].update(index=0),
    receipt_is_saved: lambda it: next(
        one for one in it.history["appends"] if one["receipt"]
    ).update(digest=""),
    one_commitment_a_session: lambda it: it.logs[0].append(
        next(iter(it.entries("commitment").values()))
    ),
    nothing_is_reused: lambda it: it.history["client_randoms"].append(
        it.history["client_randoms"][0]
    ),
    post_is_sent_once: lambda it: it.history["requests"].extend(
        list(it.history["requests"])
    ),
    proof_verifies: spoil_proved_jobs,
    refusal_has_a_hint: lambda it: it.jobs("Proved")[0]["calls"][0].update(
        refusal={"retry_after_ms": None}
    ),
    job_ends_and_no_bank_waits: lambda it: it.jobs()[0].update(bank_kept=30_000),
    tenant_is_billed: lambda it: [job.update(tenant=-1) for job in it.jobs()],
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "program", type=os.path.abspath, help="the blindnotary that verifies"
    )
    parser.add_argument("--doctor", action="store_true")
    args = parser.parse_args()
    history = json.loads((args.record / "history.json").read_text())
    dumps = [
        (args.record / f"replica-{seat}.jsonl").read_text()
        for seat in range(history["replicas"])
    ]
    record = Record(
        args.record,
        args.program,
        history,
        [[*map(json.loads, dump.splitlines())] for dump in dumps],
    )
    failed = False
    for check, spoil in CHECKS.items():
        cases = list(check(record))
        wrong = [what for what, is_right in cases if not is_right]
        if args.doctor:
            doctored = copy.deepcopy(record)
            spoil(doctored)
            if all(is_right for _, is_right in check(doctored)):
                wrong.append("a doctored record passes")
        print(
            f"{'BROKEN' if wrong else 'kept':6} {check.__name__}: {len(cases)} cases, {len(wrong)} wrong",
            *wrong[:5],
        )
        failed |= bool(wrong)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
