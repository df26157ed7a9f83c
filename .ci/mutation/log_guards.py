"""Shows that the log's simulation can fail: takes each guard out in turn, and runs seeds until one breaks a promise.

    python3 .ci/mutation/log_guards.py [--seeds N] [--jobs N] [GUARD...]

It builds one copy of the tree, in which a variable of the environment names the guard to leave out.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# For each guard: its file in crates/log/src, or in the client's crate or openraft, its code, and what stands there in the copy.
# `OFF` is true while that guard is out, and `CODE` is the code itself.
GUARDS = {
    "floor": ("consensus/gate.rs", "position >= floor", "OFF || CODE"),
    "fence-leaders": ("consensus/gate.rs", "self.open_from = None;", "if !OFF { CODE }"),
    "fence-candidates": (
        "consensus/gate.rs",
        "pass == Some(self.pass) && self.reaches_floor(last)",
        "OFF && self.reaches_floor(last) || CODE",
    ),
    "highest-vote": ("replica/recovery.rs", "vote > core.found.vote", "!OFF && CODE"),
    "new-barrier": (
        "replica/peer_requests.rs",
        "PeerRequest::Barrier => {",
        ("CODE if OFF && self.core.is_elected() && let Some(id) = self.core.progress.borrow().applied"
        " { return Ok(PeerReply::Committed(id)); }"),
    ),
    "joint-learner": (
        "replica/core.rs",
        ".all(|set| set.contains(&self.id))",
        ".skip(usize::from(OFF)).all(|set| set.contains(&self.id))",
    ),
    "step-down": ("replica/leadership.rs", "lasted > fresh", "!OFF && CODE"),
    "median-clock": ("replica/clock.rs", "clocks[clocks.len() / 2]", "if OFF { clocks[clocks.len() - 1] } else { CODE }"),
    "confirmed-lookup": ("replica/issuer.rs", "self.submit(None).await?;", "if !OFF { CODE }"),
    "one-digest": ("judge.rs", "history.find(Subject::of(entry))?", "CODE.filter(|(_, logged)| !OFF || logged == entry)"),
    "sync": ("store/files.rs", "file.write_all(bytes)?;", "CODE if OFF { return Ok(()); }"),
    "sync-folder": ("store/raft_log/journal.rs", "file.sync_all()?;\n    disk::sync_folder(folder)?;", "file.sync_all()?; if !OFF { disk::sync_folder(folder)?; }"),
    "known-address": ("log-client/rpc.rs", "turn: self.turn.load(Relaxed).into()", "turn: (if OFF { 0 } else { self.turn.load(Relaxed) }).into()"),
    "joint-roster": ("openraft/membership/membership_impl_raft_membership.rs", "self.configs.joint_with(goal.configs.clone())", "if OFF { goal.configs.clone() } else { CODE }"),
    "every-voter": (
        "replica/testimonies.rs",
        "fn has_never_voted(core: &Core, members: &Members, seat: u8) -> bool {",
        "CODE if OFF { return true; }",
    ),
    "learner-floor": ("replica/testimonies.rs", "it.is_voter()", "OFF || CODE"),
    "term-leap": ("log-client/client/gone.rs", "if by_clock > highest {", "if OFF { highest } else CODE"),
    "keep-last-batches": ("replica/salvage.rs", "*kept_for < term", "!OFF && CODE"),
    "overruled-commit": ("replica/salvage.rs", "differs && core.testimony()", "!OFF && CODE"),
    "stale-time": ("replica/clock.rs", "clocks.len() < quorum && clocks.iter()", "!OFF && CODE"),
    "confirmed-retirement": ("replica/requests/writers.rs", "if core.read(find).await?.is_none()", "CODE && !OFF"),
    "new-pass": ("consensus/peers.rs", "pass() == first", "OFF || CODE"),
    "true-roster": ("replica/seats.rs", "[voters] if overwritten", "CODE && !OFF"),
    "one-history": ("consensus/lineage.rs", "self == other", "OFF || CODE"),
    "earlier-epoch": ("log-client/epochs/known.rs", "own < latest.number", "!OFF && CODE"),
    "claims": ("replica/peer_requests.rs", "request.bears_on_quorum()", "!OFF && CODE"),
    "one-rebuild": ("replica/repair.rs", "take_turn(core).await", "(OFF || CODE)"),
    "kept-transfer": ("consensus/network.rs", "earlier.of != of", "OFF || CODE"),
    "added-seats": ("raft/plan.rs", "seat_count(members)..", "u8::from(OFF) * 9 + CODE"),
    "earlier-roster": ("replica/testimonies.rs", ".seats.roster < reached", "CODE && !OFF"),
    "roster-proof": ("replica/rollback.rs", "lacks(&core, &proof, LONG_AGO).await == Some(true)", "!OFF && CODE"),
}  # fmt: skip


def openraft() -> Path:
    """Where Cargo keeps the source of openraft."""
    command = ["cargo", "metadata", "--format-version=1", "--locked"]
    packages = json.loads(subprocess.check_output(command, cwd=ROOT))["packages"]
    (manifest,) = (it["manifest_path"] for it in packages if it["name"] == "openraft")
    return Path(manifest).parent


def build(copy: Path) -> Path:
    """Builds the simulation from a copy of the tree with a switch on every guard."""
    shutil.rmtree(copy, ignore_errors=True)
    for part in ["crates", "tools"]:
        shutil.copytree(ROOT / part, copy / part)
    shutil.copy(ROOT / "Cargo.lock", copy)
    # Under another version, Cargo shares the libraries' builds and never takes the copy's for the tree's.
    manifest = (ROOT / "Cargo.toml").read_text(encoding="utf-8")
    manifest = re.sub(r'(?m)^version = "(.*)"', r'version = "\1+guards"', manifest)
    manifest = manifest.replace("[workspace]", '[workspace]\nexclude = ["openraft"]')
    manifest += '\n[patch.crates-io]\nopenraft.path = "openraft"\n'
    (copy / "Cargo.toml").write_text(manifest, encoding="utf-8")
    shutil.copytree(openraft(), copy / "openraft")
    for name, (file, code, switched) in GUARDS.items():
        first, _, inside = file.partition("/")
        crate = {"openraft": "openraft", "log-client": "crates/log-client"}.get(first)
        path = (
            copy / crate / "src" / inside if crate else copy / "crates/log/src" / file
        )
        source = path.read_text(encoding="utf-8")
        if code not in source:
            sys.exit(f"{file} no longer has the guard {name}: {code}")
        off = f'std::env::var("WITHOUT").is_ok_and(|name| name == "{name}")'
        switched = switched.replace("OFF", off).replace("CODE", code)
        path.write_text(source.replace(code, switched, 1), encoding="utf-8")
    target = copy.parent
    cargo = ["cargo", "build", "--quiet", "--offline", "-p", "log-sim"]
    subprocess.run([*cargo, "--target-dir", str(target)], cwd=copy, check=True)
    return Path(shutil.move(target / "debug/log-sim", copy))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("guards", nargs="*", default=list(GUARDS))
    parser.add_argument("--seeds", default="20000", help="the most for each guard")
    parser.add_argument("--jobs", default=str(os.cpu_count()))
    parser.add_argument(
        "--only", metavar="FAULT", help="one fault in each run, and no other"
    )
    parser.add_argument("--case", help="one staged case in each run")
    arguments = parser.parse_args()
    if unknown := set(arguments.guards) - set(GUARDS):
        parser.error(f"no such guard: {', '.join(unknown)}")
    program = build(ROOT / "target/log-guards")
    missed = 0
    for name in arguments.guards:
        limits = ["--seeds", arguments.seeds, "--jobs", arguments.jobs]
        limits += ["--only", arguments.only] if arguments.only else []
        limits += ["--case", arguments.case] if arguments.case else []
        run = subprocess.run(
            [str(program), "run", "--fail-fast", *limits],
            env={**os.environ, "WITHOUT": name},
            capture_output=True,
            text=True,
            check=False,
        )
        found = re.search(r"^seed .*", run.stdout, re.MULTILINE)
        print(f"{name}: {found[0] if found else 'MISSED'}", flush=True)
        missed += not found
    return min(missed, 1)


if __name__ == "__main__":
    sys.exit(main())
