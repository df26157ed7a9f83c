//! Measures a borrower's wait when its notary dies, freezes, pauses or slows to 2 Mbit/s at a set moment.
//!
//! `sick BLINDNOTARY LINK FAULT MS,MS,... [BANK'S FLAGS [PROVE'S FLAGS...]]` makes one proof for each moment, which is
//! counted from the first dial. A FAULT is `die`, `freeze`, `slow`, or the milliseconds of a pause. With `none`, it
//! shows what watching for faults costs on that link.

use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use harbor::Bank;
use testbed::{Cluster, link::Link};

#[derive(Clone, Copy)]
enum Fault {
    None,
    Die,
    Freeze,
    Slow,
    Pause(Duration),
}

/// A way to `notary` that has the `fault` from `after` its first connection on.
fn gate(notary: SocketAddr, fault: Fault, after: Duration) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    thread::spawn(move || -> Result<()> {
        let mut begins = None;
        for near in listener.incoming() {
            let (near, far) = (near?, TcpStream::connect(notary)?);
            let begins = *begins.get_or_insert(Instant::now() + after);
            for (from, to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
                thread::spawn(move || carry(&from, &to, fault, begins).map(|()| to.shutdown(Shutdown::Both)));
            }
        }
        Ok(())
    });
    Ok(address)
}

fn carry(mut from: &TcpStream, mut to: &TcpStream, fault: Fault, begins: Instant) -> Result<()> {
    to.set_nodelay(true)?;
    let mut buffer = [0; 16 << 10];
    while let length @ 1.. = from.read(&mut buffer)? {
        match if Instant::now() < begins { Fault::None } else { fault } {
            Fault::None => {}
            Fault::Die => break,
            Fault::Freeze => continue,
            Fault::Slow => thread::sleep(Duration::from_micros(4 * length as u64)),
            Fault::Pause(length) => {
                thread::sleep((begins + length).saturating_duration_since(Instant::now()))
            }
        }
        to.write_all(&buffer[..length])?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [binary, shape, fault, moments, rest @ ..] = &args[..] else {
        bail!("see the top of examples/sick.rs")
    };
    let fault = match fault.as_str() {
        "none" => Fault::None,
        "die" => Fault::Die,
        "freeze" => Fault::Freeze,
        "slow" => Fault::Slow,
        ms => Fault::Pause(Duration::from_millis(
            ms.parse().context("the fault is none, die, freeze, slow or a pause's ms")?,
        )),
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let _inside = runtime.enter();
    let bank = Bank::start(rest.first().map_or("--key p256", String::as_str).parse()?)?;
    let cluster = Cluster::start(binary, &testbed::Options { notaries: 2, ..Default::default() })?;
    std::fs::write(cluster.path("ca.pem"), bank.ca_pem())?;
    for moment in moments.split(',') {
        let link = Link::new(shape.parse().map_err(anyhow::Error::msg)?);
        let sick = gate(cluster.node("notary-0").addr, fault, Duration::from_millis(moment.parse()?))?;
        let [first, second, to_bank] =
            [sick, cluster.node("notary-1").addr, bank.addr()].map(|to| link.proxy(to));
        let (first, second, to_bank) = (first?, second?, to_bank?);
        let server = format!("{}:{}", bank.host(), to_bank.addr().port());
        let began = Instant::now();
        let output = Command::new(binary)
            .current_dir(cluster.dir())
            .env("XDG_STATE_HOME", tempfile::tempdir()?.path())
            .args(["prove", "--json", "-o", "page.proof", "--reveal", "body", "--cacert", "ca.pem"])
            .args([
                format!("https://{server}/api/accounts?size=32768"),
                format!("--resolve={server}:127.0.0.1"),
            ])
            .args([first.addr(), second.addr()].map(|address| format!("--notary={address}")))
            .args(["--reveal-query", "size"])
            .args(["-b", &format!("{}; padding={}", bank.login().cookie, "x".repeat(1800))])
            .args(rest.iter().skip(1))
            .output()?;
        let waited = began.elapsed().as_secs_f64();
        ensure!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).context("prove's report")?;
        let (down, cause) = (
            &report["bytes_down"],
            report["error"]["kind"].as_str().or(report["setbacks"][0]["kind"].as_str()),
        );
        let outcome = if output.status.success() { "proved" } else { "FAILED" };
        println!(
            "at {moment:>5} ms: {outcome} in {waited:5.2} s, {down} bytes down, {}",
            cause.unwrap_or("one session")
        );
    }
    Ok(())
}
