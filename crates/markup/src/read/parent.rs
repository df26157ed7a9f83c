//! Which rows stand [directly](crate::parent) in their ancestor.

use super::context::Context;
use crate::language::Markup;
use crate::parent::{Passed, Within};
use crate::{Dialect, Token};
use blindnotary_shape::language::Shape;

/// The offsets of the tokens that stand so, in order.
pub fn direct_tokens(shape: &Shape, markup: &Markup, tokens: &[Token]) -> Vec<usize> {
    let mut offsets = Vec::new();
    if !markup.units.iter().any(|unit| unit.is_direct) {
        return offsets;
    }
    let ancestors = markup.only_ancestors();
    let mut context = Context::new(shape, &ancestors);
    let mut within: Option<Within> = None;
    for Token { tag, text, offset, .. } in tokens {
        offsets.extend(within.filter(|it| it.is_direct(markup)).map(|_| *offset));
        if tag.is_empty && markup.dialect == Dialect::Xml && within.is_some() {
            continue;
        }
        let followed = match within.map(|it| it.pass(markup, &tag.name, tag.is_end)) {
            Some(Passed::Within(next)) => {
                within = Some(next);
                continue;
            }
            Some(Passed::Lost) => break,
            Some(Passed::Left) | None => context.pass(tag, text).and_then(|()| context.after(tag)),
        };
        if followed.is_err() {
            break;
        }
        within = context.inside().and_then(|ancestor| markup.within(ancestor));
    }
    offsets
}
