//! An overview in words and tables, for the terminal and the page alike. Nodes' own text needs escaping.

use std::time::{Duration, UNIX_EPOCH};

use blindnotary_log_client::{ID_LEAD, Seat};

use super::{LiveNotary, LiveRelay, Overview};
use crate::report::Report;

/// How far this machine's clock may be from the replicas'.
pub const CLOCK_TOLERANCE_MS: u64 = 60_000;

/// The nodes of one role.
pub struct Table {
    /// What they are called.
    pub title: &'static str,
    /// The columns. The third is the state.
    pub headings: &'static [&'static str],
    /// The nodes.
    pub rows: Vec<Row>,
}

/// One node. It may have fewer cells than its table has columns.
pub struct Row {
    /// Whether it does its job.
    pub serves: bool,
    /// What is known of it.
    pub cells: Vec<String>,
}

impl Overview {
    /// Whether proofs are being issued, and how near the log is to stopping.
    pub fn headline(&self) -> String {
        let has_relays = !self.relays.is_empty() || !self.silent_relays.is_empty();
        match self.margin {
            ..0 => "Too few log replicas serve: no proofs are issued.".into(),
            _ if self.notaries_serving() == 0 => "No notary serves: no proofs are issued.".into(),
            _ if self.issuers_revoked => "Every ticket issuer is revoked: no proofs are issued.".into(),
            _ if self.issuers_in_doubt => {
                "Perhaps every ticket issuer is revoked, so that no proofs are issued.".into()
            }
            _ if has_relays && self.relays.iter().all(|relay| relay.state != "serving") => {
                "No relay serves: browsers can't make proofs.".into()
            }
            0 => "One more failure of a log replica stops issuance.".into(),
            1 => "The log can lose one more replica and still issue.".into(),
            margin => format!("The log can lose {margin} more replicas and still issue."),
        }
    }

    /// Whether every borrower can be served, the log can lose a replica, and nothing needs an operator.
    pub fn is_healthy(&self) -> bool {
        let relays_serve = self.relays.is_empty() || self.relays.iter().any(|relay| relay.state == "serving");
        self.margin > 0 && self.notaries_serving() > 0 && relays_serve && self.problems().is_empty()
    }

    fn notaries_serving(&self) -> usize {
        self.notaries.iter().filter(|notary| notary.state == "serving").count()
    }

    /// Everything that needs an operator, a sentence each.
    pub fn problems(&self) -> Vec<String> {
        let stolen = "If that isn't a mistake of yours, its key is stolen: revoke it as compromised.";
        let runs_twice = |name, addr, twin| format!("{name} runs at both {addr} and {twin}. {stolen}");
        let mut problems = Vec::from_iter(self.time_problem());
        problems.extend(self.lost_entries.iter().map(|kept| format!("The replica in {kept}.")));
        problems.extend(self.unheard_seats.iter().map(|seat| {
            format!("Seat {seat} didn't answer this machine, so it is unknown whether it keeps lost entries.")
        }));
        if self.issuers_revoked {
            problems.push("Enroll a new ticket issuer, and sign tickets with it.".into());
        }
        if self.issuers_in_doubt {
            let why = "A member is revoked, and this notary has had no ticket from an issuer that isn't.";
            problems.push(format!("{why} `blindnotary status` knows which issuers are enrolled."));
        }
        if self.caller_revoked {
            problems.push("The credentials that asked for this are revoked. Enroll new ones.".into());
        }
        for LiveNotary { name, addr, twin, report, .. } in &self.notaries {
            if let Some(twin) = twin {
                problems.push(runs_twice(name, addr, twin));
            } else if report.as_ref().is_some_and(|report| report.foreign_keys > 0) {
                problems.push(format!("Another process has registered a signing key as {name}. {stolen}"));
            }
        }
        for LiveRelay { name, addr, twin, .. } in &self.relays {
            problems.extend(twin.as_ref().map(|twin| runs_twice(name, addr, twin)));
        }
        for (number, seat) in self.log.members.iter().enumerate().filter(|(_, seat)| !seat.serves()) {
            problems.push(match &seat.address[..] {
                "" => format!(
                    "Seat {number} has no replica yet. Start one, with an empty data folder if need be."
                ),
                address if seat.lacks_key() => {
                    format!("The replica in seat {number}, at {address}, has no key that signs.")
                }
                address => format!("The replica in seat {number}, at {address}, is {}.", seat_state(seat)),
            });
        }
        for (from, to) in self.log.cut_links() {
            problems.push(format!("The replica in seat {from} can't reach the one in seat {to}."));
        }
        for (what, nodes) in [
            ("Dead notaries", &self.dead),
            ("No notary reports from", &self.silent),
            ("Dead relays", &self.dead_relays),
            ("No relay reports from", &self.silent_relays),
        ] {
            problems.extend((!nodes.is_empty()).then(|| format!("{what}: {}.", nodes.join(", "))));
        }
        problems
    }

    fn time_problem(&self) -> Option<String> {
        let [logged, theirs, own] = [self.log.time_ms, self.log.clock_ms, self.own_clock_ms].map(spell_time);
        if self.log.clock_ms.abs_diff(self.own_clock_ms) > CLOCK_TOLERANCE_MS {
            return Some(format!(
                "The replicas' clocks say {theirs}, and this machine's {own}. Set them right."
            ));
        }
        let is_ahead = self.log.time_ms.saturating_sub(self.log.clock_ms) > ID_LEAD.as_millis() as u64;
        is_ahead
            .then(|| format!("Log time is {logged}, ahead of the replicas' clocks. Run `log reset-time`."))
    }

    /// The headline figures, each with its name.
    pub fn totals(&self) -> [(&'static str, String); 7] {
        let reports = || self.notaries.iter().filter_map(|notary| notary.report.as_ref());
        let rate = |of: fn(&Report) -> f64| format!("{:.1}", reports().map(of).fold(0.0, |a, b| a + b));
        // A dead notary is also a silent address, where the addresses are known.
        let all = self.notaries.len() + self.silent.len().max(self.dead.len());
        [
            ("Notaries serving", format!("{} of {all}", self.notaries_serving())),
            (
                "Sessions open",
                reports().map(|report| report.sessions).fold(0, usize::saturating_add).to_string(),
            ),
            ("Proofs a second", rate(|report| report.attested_per_s)),
            ("Refusals a second", rate(|report| report.refused_per_s)),
            ("Worst p99 wait", seconds(reports().filter_map(|report| report.wait_p99_ms).max())),
            ("Log entries", self.log.size.to_string()),
            ("Log time", spell_time(self.log.time_ms)),
        ]
    }

    /// The replicas, the notaries and, if there are any, the relays.
    pub fn tables(&self) -> Vec<Table> {
        let seats = self.log.members.iter().zip(0..).map(|(seat, number)| Row {
            serves: seat.serves(),
            cells: vec![
                number.to_string(),
                seat.address.clone(),
                seat_state(seat),
                seconds(seat.lag_ms),
                if self.log.can_spare(number) { "yes" } else { "no" }.into(),
                or_dash(seat.version.as_ref()),
            ],
        });
        let log = Table {
            title: "Log",
            headings: &["Seat", "Address", "State", "Lag", "Safe to stop", "Release"],
            rows: seats.collect(),
        };
        let notaries = Table {
            title: "Notaries",
            headings: &[
                "Notary", "Address", "State", "Load", "Sessions", "Proofs", "Aborted", "Refused", "Wait p50",
                "Wait p99", "Key", "Key age", "Release", "Region",
            ],
            rows: self.notaries.iter().map(notary_row).collect(),
        };
        let relays = Table {
            title: "Relays",
            headings: &["Relay", "Address", "State", "Connections", "Release"],
            rows: self.relays.iter().map(relay_row).collect(),
        };
        [log, notaries, relays].into_iter().filter(|table| !table.rows.is_empty()).collect()
    }
}

fn notary_row(notary: &LiveNotary) -> Row {
    let mut cells = vec![notary.name.clone(), notary.addr.clone(), notary.state.into()];
    if let Some(report) = &notary.report {
        let age = |s| if s < 120 { format!("{s} s") } else { format!("{} min", s / 60) };
        cells.extend([
            format!("{}%", report.usage.percent()),
            report.sessions.to_string(),
            report.attested.to_string(),
            report.aborted.to_string(),
            report.refused.to_string(),
            seconds(report.wait_p50_ms),
            seconds(report.wait_p99_ms),
            or_dash(report.key_id.map(|id| format!("{id:.8}"))),
            or_dash(report.key_age_s.map(age)),
            report.release.clone(),
            or_dash(report.region.as_ref()),
        ]);
    }
    Row { serves: notary.state == "serving", cells }
}

fn relay_row(relay: &LiveRelay) -> Row {
    let cells = vec![
        relay.name.clone(),
        relay.addr.clone(),
        relay.state.into(),
        format!("{} of {}", relay.connections, relay.max_connections),
        or_dash(relay.release.as_ref()),
    ];
    Row { serves: relay.state == "serving", cells }
}

fn seat_state(seat: &Seat) -> String {
    match seat.state {
        _ if !seat.alive => "silent".into(),
        Some(state) => format!("{state:?}").to_lowercase(),
        None => "alive".into(),
    }
}

/// The RFC 3339 form of a time, of which the end of the year 9999 is the last.
pub fn spell_time(time_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(time_ms.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(time).to_string()
}

fn seconds(ms: Option<u64>) -> String {
    or_dash(ms.map(|ms| format!("{:.2} s", ms as f64 / 1000.0)))
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
