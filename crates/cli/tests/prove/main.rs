//! `prove` and `demo` through the real binary, against a real cluster and bank.

// Checking that a flow's future is `Send` takes about as many levels as the default allows.
#![recursion_limit = "256"]

mod advice;
mod amendments;
mod applications;
mod approval;
mod authoring;
mod bound;
mod budget_file;
mod cheater;
mod choice;
mod command;
mod consent;
mod crowds;
mod curl;
mod ends;
mod examples;
mod failover;
mod flow;
mod follow_ups;
mod gate;
mod known_issues;
mod leases;
mod liar;
mod library;
mod logins;
mod modes;
mod outlines;
mod posts;
mod puppet;
mod ready;
mod real_curl;
mod recovery;
mod requests;
#[path = "../rig/mod.rs"]
mod rig;
mod set_aside;
mod sets;
mod shapes;
mod sharing;
mod sick;
mod slow;
mod slow_relay;
mod spare;
mod standing;
mod statements;
mod stopped;
mod strikes;
mod tap;
mod template;
mod timing;
mod usage;
mod waiting;
