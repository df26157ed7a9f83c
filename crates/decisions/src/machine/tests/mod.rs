//! The machine on a simulated clock.

mod fake;
mod logins;
mod retries;
mod seeded;
mod spares;
mod world;
