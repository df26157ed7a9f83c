//! The part of CSS's selectors that can be proved. Servo's library parses them.

use std::{fmt, str::FromStr};

use cssparser::{CowRcStr, ParseError, ToCss};
use precomputed_hash::PrecomputedHash;
pub(crate) use selectors::attr::AttrSelectorOperator as Operator;
use selectors::{
    attr::{ParsedAttrSelectorOperation, ParsedCaseSensitivity},
    parser::{self, Component, NthType, SelectorParseErrorKind},
};

use super::field::check_nesting;
use crate::error::{Error, Kind, Result};

/// A CSS selector, from left to right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Css {
    pub compounds: Vec<Compound>,
}

/// What one element must be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Compound {
    /// Where it stands from the one before.
    pub relation: Kinship,
    pub name: Option<String>,
    pub positions: Vec<Position>,
    pub attributes: Vec<AttributeTest>,
    /// The words of each `:text-is` and `:own-text-is`.
    pub texts: Vec<Vec<String>>,
    /// Whether it has a `:text-is`, so that a person must see those words and no others.
    pub is_label: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Kinship {
    #[default]
    Descendant,
    Child,
    NextSibling,
}

/// `:nth-child(an+b)` and its kin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub of_type: bool,
    pub from_end: bool,
    a: i32,
    b: i32,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct AttributeTest {
    pub name: String,
    /// Without one, the attribute need only be there.
    pub comparison: Option<(Operator, String)>,
    pub any_case: AnyCase,
}

/// When a value's letters match in either case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AnyCase {
    Never,
    Always,
    /// As for `type`.
    InHtml,
    /// As for `.class` and `#id`, in a page without a modern doctype.
    InQuirksMode,
}

impl Position {
    /// Whether the `place`th element, from 1, is one of these.
    pub fn admits(self, place: usize) -> bool {
        let offset = place as i64 - i64::from(self.b);
        match i64::from(self.a) {
            0 => offset == 0,
            a => offset % a == 0 && offset / a >= 0,
        }
    }
}

impl Css {
    /// The compound that must match for an absence to count: the last that holds the rest, and
    /// that is more than a tag which any page has.
    pub fn container(&self) -> Option<usize> {
        (0..self.compounds.len()).rfind(|&index| self.is_holder(index))
    }

    /// Whether the compound with this `index` holds the rest, and is more than a tag which any page has.
    pub fn is_holder(&self, index: usize) -> bool {
        let holds = self.compounds.get(index + 1).is_some_and(|next| next.relation != Kinship::NextSibling);
        holds && self.compounds[index].is_particular()
    }
}

impl FromStr for Css {
    type Err = Error;

    fn from_str(spelling: &str) -> Result<Self> {
        check_nesting(spelling)?;
        let parsed =
            cssparser::Parser::new(spelling).parse_entirely(|input| parser::Selector::parse(&Syntax, input));
        let parsed = parsed.map_err(|_| unsupported("this CSS selector is malformed or"))?;
        let mut compounds = Vec::new();
        let mut compound = Compound::default();
        // The library keeps the compounds from right to left.
        for component in parsed.iter_raw_match_order() {
            if let Component::Combinator(combinator) = component {
                compound.relation = match combinator {
                    parser::Combinator::Descendant => Kinship::Descendant,
                    parser::Combinator::Child => Kinship::Child,
                    parser::Combinator::NextSibling => Kinship::NextSibling,
                    _ => return Err(unsupported(component.to_css_string().trim())),
                };
                compounds.push(std::mem::take(&mut compound));
            } else {
                compound.add(component)?;
            }
        }
        compounds.push(compound);
        compounds.reverse();
        Ok(Self { compounds })
    }
}

impl Compound {
    /// Whether it names more than a tag and a position.
    pub fn is_particular(&self) -> bool {
        !self.attributes.is_empty() || !self.texts.is_empty()
    }

    /// Its `#id`, as opposed to an `[id=…]`.
    pub fn id(&self) -> Option<&str> {
        let test = self
            .attributes
            .iter()
            .find(|test| test.name == "id" && test.any_case == AnyCase::InQuirksMode)?;
        test.comparison.as_ref().map(|(_, id)| id.as_str())
    }

    fn add(&mut self, component: &Component<Syntax>) -> Result<()> {
        let any_case = |case: &ParsedCaseSensitivity| match case {
            ParsedCaseSensitivity::AsciiCaseInsensitive => AnyCase::Always,
            ParsedCaseSensitivity::AsciiCaseInsensitiveIfInHtmlElementInHtmlDocument => AnyCase::InHtml,
            _ => AnyCase::Never,
        };
        let mut attribute = |name: &str, comparison: Option<(Operator, &Word)>, any_case| {
            let comparison = comparison.map(|(operator, value)| (operator, value.0.clone()));
            let is_plain = comparison.as_ref().is_none_or(|(_, value)| !value.contains(char::is_control));
            self.attributes.push(AttributeTest { name: name.to_owned(), comparison, any_case });
            if is_plain { Ok(()) } else { Err(unsupported("a control character")) }
        };
        match component {
            Component::ExplicitUniversalType => {}
            Component::LocalName(name) => self.name = Some(name.name.0.clone()),
            Component::ID(id) => attribute("id", Some((Operator::Equal, id)), AnyCase::InQuirksMode)?,
            Component::Class(class) => {
                attribute("class", Some((Operator::Includes, class)), AnyCase::InQuirksMode)?
            }
            Component::AttributeInNoNamespaceExists { local_name, .. } => {
                attribute(&local_name.0, None, AnyCase::Never)?
            }
            Component::AttributeInNoNamespace { local_name, operator, value, case_sensitivity } => {
                attribute(&local_name.0, Some((*operator, value)), any_case(case_sensitivity))?
            }
            Component::AttributeOther(other) if other.namespace.is_none() => match &other.operation {
                ParsedAttrSelectorOperation::Exists => attribute(&other.local_name.0, None, AnyCase::Never)?,
                ParsedAttrSelectorOperation::WithValue { operator, case_sensitivity, value } => {
                    attribute(&other.local_name.0, Some((*operator, value)), any_case(case_sensitivity))?
                }
            },
            Component::Nth(nth) => {
                let parser::AnPlusB(a, b) = nth.an_plus_b;
                let of_type = matches!(nth.ty, NthType::OfType | NthType::LastOfType | NthType::OnlyOfType);
                let ends: &[bool] = match nth.ty {
                    NthType::Child | NthType::OfType => &[false],
                    NthType::LastChild | NthType::LastOfType => &[true],
                    NthType::OnlyChild | NthType::OnlyOfType => &[false, true],
                };
                self.positions.extend(ends.iter().map(|&from_end| Position { of_type, from_end, a, b }));
            }
            Component::NonTSPseudoClass(TextIs { text, is_own }) => {
                self.is_label |= !is_own;
                self.texts.push(text.split_ascii_whitespace().map(String::from).collect())
            }
            other => return Err(unsupported(&other.to_css_string())),
        }
        Ok(())
    }
}

impl fmt::Debug for AttributeTest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let comparison = self.comparison.as_ref().map(|(operator, value)| (operator.to_css_string(), value));
        write!(f, "[{} {comparison:?} {:?}]", self.name, self.any_case)
    }
}

fn unsupported(what: &str) -> Error {
    Kind::Selector.error(format!(
        "{what} isn't supported: css: takes one selector of types, classes, ids, attributes, positions such \
         as :nth-child(2), and :text-is(\"TEXT\"), joined by a space, > or +"
    ))
}

/// What the library needs to know of our dialect.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Syntax;

/// Any name or string in a selector.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Word(String);

/// `:text-is`, or `:own-text-is`.
#[derive(Clone, Debug, PartialEq, Eq)]
struct TextIs {
    text: String,
    is_own: bool,
}

impl ToCss for TextIs {
    fn to_css<W: fmt::Write>(&self, out: &mut W) -> fmt::Result {
        out.write_str(&self.text)
    }
}

impl parser::SelectorImpl for Syntax {
    type ExtraMatchingData<'a> = ();
    type AttrValue = Word;
    type Identifier = Word;
    type LocalName = Word;
    type NamespaceUrl = Word;
    type NamespacePrefix = Word;
    type BorrowedNamespaceUrl = Word;
    type BorrowedLocalName = Word;
    type NonTSPseudoClass = TextIs;
    type PseudoElement = Word;
}

impl<'i> parser::Parser<'i> for Syntax {
    type Impl = Self;
    type Error = SelectorParseErrorKind;

    fn parse_non_ts_functional_pseudo_class(
        &self,
        name: CowRcStr<'i>,
        input: &mut cssparser::Parser<'i>,
        _after_part: bool,
    ) -> std::result::Result<TextIs, ParseError<Self::Error>> {
        let is_own = name.eq_ignore_ascii_case("own-text-is");
        if !is_own && !name.eq_ignore_ascii_case("text-is") {
            return Err(ParseError::custom(SelectorParseErrorKind::UnsupportedPseudoClassOrElement));
        }
        Ok(TextIs { text: input.expect_string()?.to_string(), is_own })
    }
}

impl parser::NonTSPseudoClass for TextIs {
    fn is_active_or_hover(&self) -> bool {
        false
    }

    fn is_user_action_state(&self) -> bool {
        false
    }
}

impl parser::PseudoElement for Word {}

impl From<&str> for Word {
    fn from(word: &str) -> Self {
        Self(word.to_owned())
    }
}

impl ToCss for Word {
    fn to_css<W: fmt::Write>(&self, out: &mut W) -> fmt::Result {
        out.write_str(&self.0)
    }
}

impl PrecomputedHash for Word {
    /// Only the library's own matching uses it.
    fn precomputed_hash(&self) -> u32 {
        0
    }
}
