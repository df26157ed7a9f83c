"""How a marketplace's back end mints a ticket, with PyJWT.

pip install 'pyjwt[crypto]>=2.16'
python mint_ticket.py ISSUER_FOLDER TENANT
"""

import secrets
import sys
import time
from pathlib import Path

import jwt


def mint_ticket(issuer: Path, tenant: str, lifetime_s: int = 900) -> str:
    """Signs a ticket with the credentials that `init` or `enroll` made."""
    return jwt.encode(
        {
            "tenant": tenant,
            "exp": int(time.time()) + lifetime_s,
            "jti": secrets.token_hex(8),
        },
        jwt.Key.load((issuer / "identity.key").read_bytes(), "EdDSA"),
        algorithm="EdDSA",
        headers={"kid": (issuer / "identity.cert").read_text(encoding="ascii").strip()},
    )


if __name__ == "__main__":
    print(mint_ticket(Path(sys.argv[1]), sys.argv[2]))
