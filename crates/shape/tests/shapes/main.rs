//! Shapes as their users meet them: the language, the interpreter, and the compiled readers beside it.

mod generate;
mod income;
mod language;
mod markup;
mod mend;
mod pages;
mod properties;
mod spellings;
mod support;
