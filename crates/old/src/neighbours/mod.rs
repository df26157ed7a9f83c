//! The headers that may stand beside the fields of a template of version 2.

pub(crate) mod headers;
mod usual;
