//! Runs the real binary, and judges how it ended.

use std::{
    io::Write,
    path::Path,
    process::{Command, Stdio},
};

use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_blindnotary");

/// Runs a command line in `dir`. No word of it may hold a space.
pub fn blindnotary(dir: impl AsRef<Path>, line: &str) -> Ran {
    Ran::new(dir, &line.split_whitespace().collect::<Vec<_>>(), "")
}

/// A command that has ended without a panic.
pub struct Ran {
    line: String,
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub fn new(dir: impl AsRef<Path>, args: &[&str], stdin: &str) -> Self {
        let has = |words: &[&str]| args.iter().any(|arg| words.contains(arg));
        let is_partial = has(&["disclose"]) || (has(&["prove"]) && has(&["--reveal", "--at-least"]));
        let agreed: &[&str] = if is_partial { &["--agree", "layout"] } else { &[] };
        Self::as_typed(dir, &[args, agreed].concat(), stdin)
    }

    /// Unlike [`Ran::new`], this doesn't agree to showing a page's layout.
    pub fn as_typed(dir: impl AsRef<Path>, args: &[&str], stdin: &str) -> Self {
        let mut command = Command::new(BINARY);
        testbed::clock::impose(&mut command)
            .args(args)
            .env("XDG_STATE_HOME", dir.as_ref())
            .current_dir(dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(stdin.as_bytes()).unwrap();
        let output = child.wait_with_output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        let line = args.join(" ");
        assert!(!stderr.contains("panicked"), "{line}: {stderr}");
        Self { line, code: output.status.code().unwrap(), stdout, stderr }
    }

    /// Each line of standard output, as JSON.
    #[track_caller]
    pub fn lines(&self) -> Vec<Value> {
        let lines: Result<_, _> = self.stdout.lines().map(serde_json::from_str).collect();
        lines.expect(&self.stdout)
    }

    /// The last line of JSON from a command that must have ended with `code`.
    #[track_caller]
    pub fn json(&self, code: i32) -> Value {
        assert_eq!(self.code, code, "{}: {}", self.line, self.stderr);
        self.lines().pop().expect(&self.line)
    }

    /// The result of a command that must have succeeded.
    #[track_caller]
    pub fn ok(&self) -> Value {
        self.json(0)
    }

    /// The error, which must have this exit code and blame this party.
    #[track_caller]
    pub fn failed(&self, code: i32, party: &str) -> Value {
        let error = self.json(code)["error"].take();
        assert_eq!(error["party"], party, "{}: {error}", self.line);
        error
    }

    /// The error, which must have this exit code and hold these words.
    #[track_caller]
    pub fn refused(&self, code: i32, words: &str) -> Value {
        let error = self.json(code)["error"].take();
        assert!(error["message"].as_str().unwrap().contains(words), "{}: no {words:?} in {error}", self.line);
        error
    }
}
