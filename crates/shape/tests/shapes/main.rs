//! Shapes as their users meet them: the language, the interpreter, and the compiled readers beside it.

mod changed;
mod closed;
mod exponents;
mod generate;
mod heads;
mod income;
mod language;
mod lists;
mod lying;
mod markup;
mod meaning;
mod mend;
mod outline;
mod pages;
mod properties;
mod spellings;
mod support;
