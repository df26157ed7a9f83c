//! Our reading of partly hidden pages, against other programs' of the whole ones.

mod beside;
mod browser;
mod cases;
mod chromium;
mod escapes;
mod guards;
mod harness;
mod html;
mod json;
mod liar;
mod meaning;
mod pages;
mod patterns;
mod prices;
mod privacy;
mod released;
mod verdicts;
mod verifier;
