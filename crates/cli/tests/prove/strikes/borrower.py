"""Proves one POST with the Python package, and keeps its capture as the package's guide says."""

import json
import sys
from pathlib import Path

import blindnotary as bn

KEPT = Path("python.capture")


class Store(bn.CaptureStore):
    def keep(self, capture: bytes | None) -> None:
        KEPT.unlink() if capture is None else KEPT.write_bytes(capture)


def failed(advice: str) -> dict[str, object]:
    return {"error": {"advice": advice}, "capture": str(KEPT) if KEPT.exists() else None}


def prove(order: dict[str, str]) -> dict[str, object]:
    KEPT.unlink(missing_ok=True)
    resolve = bn.Resolve(host="*", port=int(order["server"].split(":")[1]), address="127.0.0.1")
    settings = bn.ProverSettings(configs=[order["config"]], cacert=Path("ca.pem").read_text(), resolve=[resolve])
    prover = bn.Prover.with_capture_store(settings, Store())
    request = bn.PageRequest(url=order["url"], headers={"Cookie": order["cookie"]}, body=b"a=1")
    try:
        prover.prove(request, bn.Disclosure(reveal=["body"], reveal_request_body=True, will_review=True))
    except bn.Failure as failure:
        assert failure.capture() == (KEPT.read_bytes() if KEPT.exists() else None)
        return failed(failure.advice())
    # Python raises it once the call has ended, in place of the result.
    except KeyboardInterrupt:
        return failed("check_outcome")
    return {}


print(json.dumps(prove(json.loads(sys.argv[1]))))
